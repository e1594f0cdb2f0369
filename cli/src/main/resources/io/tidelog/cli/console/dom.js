// Builds elements. Strings become text nodes, so names from the cluster are never parsed as markup.

export const getElement = id => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export const createBadge = (text, className = text) => createElement('span', {className: `badge ${className}`}, text);

/** Returns `text` followed by a bar that is filled to `fraction`. */
export function createBar(text, fraction, className) {
  const bar = createElement('span', {className: `bar ${className}`});
  bar.style.setProperty('--fill', `${Math.round(100 * (fraction || 0))}%`);
  return createElement('span', {}, text, bar);
}

/** Returns the nodes of `text`, in which backticks enclose code. */
const formatCode = text => text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? createElement('code', {}, part) : part));

/** Replaces the list `id` with a banner for each item's `cause` and `action`, unless it is unchanged. */
export function renderBanners(id, ariaLabel, items, getColor) {
  const list = createElement('ul', {id, ariaLabel}, ...items.map(item =>
    createElement('li', {className: `banner ${getColor(item)}`},
      createElement('strong', {}, ...formatCode(item.cause)), ' ', createElement('span', {}, ...formatCode(item.action)))));
  if (!list.isEqualNode(getElement(id))) getElement(id).replaceWith(list);
}
