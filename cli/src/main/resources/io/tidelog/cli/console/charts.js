import {createElement, createSvgElement} from './dom.js';
import {formatCount, formatDuration, formatTime} from './format.js';

const MIN_WINDOW_MS = 60_000;
const MAX_TIMELINE_WINDOW_MS = 3_600_000;
/** Samples that are further apart are not joined: no page was open in between. */
const MAX_SAMPLE_GAP_MS = 10_000;
const AXIS_HEIGHT = 16;

export const EVENT_LABELS = {MOVE: 'move', DRAIN: 'drain', TAKEOVER: 'takeover', EVACUATION: 'evacuation'};

const createLabel = (x, y, anchor, text) => createSvgElement('text', {x, y, 'text-anchor': anchor}, text);
const createRule = (x1, x2, y) => createSvgElement('line', {x1, x2, y1: y, y2: y});

function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find(step => step * magnitude >= value);
}

/** Returns the scale from time to x, and the labels of its axis. */
function createTimeAxis(firstTimeMs, nowMs, left, right, y, labelCount) {
  const startMs = Math.min(firstTimeMs, nowMs - MIN_WINDOW_MS);
  const toX = timeMs => left + (right - left) * (timeMs - startMs) / (nowMs - startMs);
  const labels = Array.from({length: labelCount}, (_, index) => {
    const timeMs = startMs + (nowMs - startMs) * index / (labelCount - 1);
    return createLabel(toX(timeMs), y, {0: 'start', [labelCount - 1]: 'end'}[index] ?? 'middle', formatTime(timeMs));
  });
  return {toX, labels};
}

function splitIntoRuns(samples, field) {
  const runs = [];
  for (const sample of samples.filter(sample => sample[field] != null)) {
    const run = runs.at(-1);
    if (run && sample.timeMs - run.at(-1).timeMs <= MAX_SAMPLE_GAP_MS) run.push(sample);
    else runs.push([sample]);
  }
  return runs;
}

/** Returns the mean of `field`, or null if no sample has a value. */
function computeMean(samples, field) {
  const values = samples.map(sample => sample[field]).filter(value => value != null);
  return values.length ? values.reduce((sum, value) => sum + value) / values.length : null;
}

/**
 * Draws the history of each series, which has a `field`, a `label` and a `color`, below its mean over the last
 * `meanWindowMs`, which needs a current sample. The scale reaches at least `minScale`.
 */
export function drawLineChart(container, {samples, timeMs, hasCurrentSample}, series, {format, meanWindowMs = 0, minScale = 0}) {
  const [left, right, top, bottom] = [58, container.clientWidth, 8, 104];
  const highest = Math.max(...series.flatMap(({field}) => samples.map(sample => sample[field] ?? 0)), minScale);
  const maximum = roundUpScale(highest || 1);
  const toY = value => bottom - (bottom - top) * value / maximum;
  const {toX, labels} = createTimeAxis(samples[0]?.timeMs ?? timeMs, timeMs, left, right, bottom + AXIS_HEIGHT - 2, 2);
  const grid = [0, maximum / 2, maximum].flatMap(value =>
    [createRule(left, right, toY(value)), createLabel(left - 6, toY(value) + 3, 'end', format(value))]);
  const paths = series.flatMap(({field, color}) => splitIntoRuns(samples, field).flatMap(run => {
    const line = `M${run.map(sample => `${toX(sample.timeMs)},${toY(sample[field])}`).join('L')}h0`;
    return [createSvgElement('path', {class: `area ${color}`, d: `${line}V${bottom}H${toX(run[0].timeMs)}Z`}),
      createSvgElement('path', {class: `line ${color}`, d: line})];
  }));
  const recentSamples = hasCurrentSample ? samples.filter(sample => sample.timeMs >= timeMs - meanWindowMs) : [];
  const legend = series.map(({field, label, color}) => createElement('div', {className: color},
    createElement('span', {}, label), createElement('strong', {}, format(computeMean(recentSamples, field)))));
  container.replaceChildren(createElement('div', {className: 'legend'}, ...legend),
    createSvgElement('svg', {height: bottom + AXIS_HEIGHT, 'aria-hidden': true}, ...grid, ...labels, ...paths));
}

/** Draws each ownership change as a bar from its start to its end, in the row of its type. */
export function drawTimeline(container, {events: allEvents, samples, timeMs}) {
  const events = allEvents.filter(event => event.startTimeMs + event.durationMs > timeMs - MAX_TIMELINE_WINDOW_MS);
  const [left, right, rowHeight, minBarWidth, labelWidth] = [74, container.clientWidth, 37, 4, 50];
  const types = Object.keys(EVENT_LABELS);
  const bottom = types.length * rowHeight;
  const firstTimeMs = Math.min(...events.map(event => event.startTimeMs), samples[0]?.timeMs ?? timeMs);
  const {toX, labels} = createTimeAxis(firstTimeMs, timeMs, left, right, bottom + AXIS_HEIGHT - 2, 4);
  const rows = types.flatMap((type, index) => {
    const y = (index + 0.5) * rowHeight;
    const shapes = [createRule(left, right, (index + 1) * rowHeight), createLabel(0, y + 4, 'start', EVENT_LABELS[type])];
    let occupiedX = right;
    for (const event of events.filter(event => event.type === type).toSorted((a, b) => b.startTimeMs - a.startTimeMs)) {
      const x = toX(event.startTimeMs);
      const width = Math.max(minBarWidth, toX(event.startTimeMs + event.durationMs) - x);
      const duration = formatDuration(event.durationMs);
      shapes.push(createSvgElement('rect', {class: type, x, y: y - 8, width, height: 16, rx: 2}, createSvgElement('title', {},
        `${formatTime(event.startTimeMs)}: ${formatCount(event.partitionCount, 'partition')} in ${duration}`)));
      if (x + width + labelWidth < occupiedX) shapes.push(createLabel(x + width + 4, y + 4, 'start', duration));
      occupiedX = x;
    }
    return shapes;
  });
  container.replaceChildren(createSvgElement('svg', {height: bottom + AXIS_HEIGHT, 'aria-hidden': true}, ...rows, ...labels));
}

/** Draws a column per broker, whose color is its state and whose height is its load. */
export function drawFleet(container, brokers) {
  container.replaceChildren(...brokers.map(({id, state, relativeLoad}) => {
    const column = createElement('span', {className: state, title: `Broker ${id}: ${state}`});
    column.style.setProperty('--fill', `${state === 'unresponsive' ? 100 : Math.round(100 * (relativeLoad || 0))}%`);
    return column;
  }));
}
