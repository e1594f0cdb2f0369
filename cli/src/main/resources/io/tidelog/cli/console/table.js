import {createElement} from './dom.js';
import {formatInteger} from './format.js';

const PAGE_ROW_COUNT = 250;

export const createNumberColumn = (title, field, format = formatInteger) => ({title, field, className: 'number', format});

/** Each action has a `label`, `onClick(item)` and optionally `isShown(item)`. */
export const createActionColumn = (...actions) => ({
  title: '',
  className: 'action',
  format: (_, item) => createElement('span', {}, ...actions.filter(({isShown}) => isShown?.(item) ?? true)
    .map(({label, onClick}) => createElement('button', {onclick: () => onClick(item)}, label))),
});

/**
 * A sortable table with pages. An update replaces only the cells that changed, so that buttons keep their focus.
 *
 * A column has a `title`, and optionally a `field` of the items by which it sorts, a `className`, and
 * `format(value, item)`, which returns a string or an element.
 */
export class Table {
  #options;
  #headers;
  #body = createElement('tbody');
  #note = createElement('p', {className: 'note'});
  #rowsByKey = new Map();
  #items = [];
  #emptyText;
  #pageIndex = 0;
  #noteText = createElement('span');
  #pageButtons = [['Previous', -1], ['Next', 1]].map(([label, step]) => createElement('button', {onclick: () => {
    this.#pageIndex += step;
    this.setItems(this.#items);
    this.#body.closest('.scroller').scrollTop = 0;
  }}, label));

  /** `options` has `columns`, `getKey(item)`, `emptyText`, `sortField` and `descending`. */
  constructor(container, options) {
    this.#options = options;
    this.#headers = options.columns.map(({title, field, className = ''}) => createElement('th', {className, scope: 'col'},
      field ? createElement('button', {onclick: () => this.#sortBy(field)}, title) : title));
    const head = createElement('thead', {}, createElement('tr', {}, ...this.#headers));
    container.append(createElement('div', {className: 'scroller'}, createElement('table', {}, head, this.#body)), this.#note);
    this.#note.append(this.#noteText, ...this.#pageButtons);
    this.clearItems();
  }

  /** Shows nothing, not even the text for an empty table. */
  clearItems() {
    this.setItems([]);
    this.#note.hidden = true;
  }

  /** Makes the next `setItems` show the first rows. */
  resetPosition() {
    this.#pageIndex = 0;
    this.#body.closest('.scroller').scrollTop = 0;
  }

  /** Shows the items whose `field` contains `text` in any case. */
  setMatchingItems(items, field, text) {
    const matches = items.filter(item => item[field].toLowerCase().includes(text.trim().toLowerCase()));
    this.setItems(matches, items.length > 0 ? 'No match.' : undefined);
  }

  setItems(items, emptyText = this.#options.emptyText) {
    const {columns, getKey, sortField, descending} = this.#options;
    const focusedElement = document.activeElement;
    const compare = (left, right) => (left < right ? -1 : Number(left > right));
    this.#items = items;
    this.#emptyText = emptyText;
    const lastPageIndex = Math.max(0, Math.ceil(items.length / PAGE_ROW_COUNT) - 1);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const firstIndex = this.#pageIndex * PAGE_ROW_COUNT;
    const shownItems = items
      .toSorted((left, right) => (descending ? -1 : 1) * compare(left[sortField] ?? -1, right[sortField] ?? -1))
      .slice(firstIndex, firstIndex + PAGE_ROW_COUNT);
    this.#rowsByKey = new Map(shownItems.map(item => [getKey(item), this.#updateRow(item)]));
    const rows = [...this.#rowsByKey.values()];
    rows.forEach((row, index) => {
      if (this.#body.children[index] !== row) this.#body.insertBefore(row, this.#body.children[index] ?? null);
    });
    while (this.#body.children.length > rows.length) this.#body.lastChild.remove();
    // Moving a row takes the focus from its button.
    if (this.#body.contains(focusedElement) && document.activeElement !== focusedElement) focusedElement.focus({preventScroll: true});
    columns.forEach(({field}, index) => {
      this.#headers[index].ariaSort = field === sortField ? (descending ? 'descending' : 'ascending') : null;
    });
    this.#note.hidden = items.length > 0 && lastPageIndex === 0;
    this.#noteText.textContent = items.length === 0 ? emptyText
      : `Rows ${formatInteger(firstIndex + 1)} to ${formatInteger(firstIndex + rows.length)} of ${formatInteger(items.length)}`;
    this.#pageButtons[0].hidden = this.#pageIndex === 0;
    this.#pageButtons[1].hidden = this.#pageIndex === lastPageIndex;
  }

  #sortBy(field) {
    this.#options.descending = field !== this.#options.sortField || !this.#options.descending;
    this.#options.sortField = field;
    this.resetPosition();
    this.setItems(this.#items, this.#emptyText);
  }

  #updateRow(item) {
    const {columns, getKey} = this.#options;
    const row = this.#rowsByKey.get(getKey(item)) ?? createElement('tr', {}, ...columns.map(() => createElement('td')));
    columns.forEach(({title, field, className = '', format = String}, index) => {
      const cell = createElement('td', {className}, format(item[field], item));
      if (title) cell.dataset.title = title;
      if (className === 'name') cell.title = item[field];
      if (!cell.isEqualNode(row.children[index])) row.children[index].replaceWith(cell);
    });
    return row;
  }
}
