// Polls the API while the page is visible, and renders each panel.

import {confirmDrain, initializeSession} from './actions.js';
import {drawFleet, drawLineChart, drawTimeline, EVENT_LABELS} from './charts.js';
import {setRunningBrokers, showGroup, showTopic} from './details.js';
import {startDiagnosis} from './diagnosis.js';
import {createBadge, createBar, createElement, getElement, renderBanners} from './dom.js';
import * as format from './format.js';
import {Poller} from './poller.js';
import {createActionColumn, createNumberColumn, Table} from './table.js';

const OVERVIEW_INTERVAL_MS = 1000;
const OFFSETS_INTERVAL_MS = 3000;
const VISIBLE_BROKER_ROW_COUNT = 10;
const WAL_WARNING_FRACTION = 0.75;

let offsets = {topics: [], groups: []};
let events = [];
let consoleUrls = [];

const countDrains = brokerId => events.filter(event => event.type === 'DRAIN' && event.brokerId === brokerId).length;
const createLink = url => createElement('a', {href: url}, url);
const getLoad = broker => broker.bytesInPerSecond + broker.bytesOutPerSecond;

const serviceTable = new Table(getElement('services'), {
  getKey: service => service.address,
  sortField: 'name',
  columns: [
    {title: 'Service', field: 'name'},
    {title: 'State', field: 'state', format: (state, {problem}) => createBadge(state, problem ? 'red' : 'green')},
    {title: 'Address', field: 'address', className: 'muted'},
    {title: 'Console', field: 'consoleUrl', format: url => (url ? createLink(url) : '')},
  ],
});

const formatLinkCount = count => (count == null ? 'unknown' : format.formatInteger(count));

const linkTable = new Table(getElement('links'), {
  getKey: link => link.name,
  sortField: 'name',
  columns: [
    {title: 'Link', field: 'name', className: 'name', format: (name, link) => (link.paused ? `${name} (paused)` : name)},
    createNumberColumn('Lag', 'lagRecords', formatLinkCount),
    createNumberColumn('On the source since the promotion', 'strandedRecords', formatLinkCount),
    createNumberColumn('Alerts', 'alertCount', formatLinkCount),
  ],
});

const brokerTable = new Table(getElement('brokers'), {
  getKey: broker => broker.id,
  sortField: 'id',
  emptyText: 'No broker has registered.',
  columns: [
    {title: 'Broker', field: 'id'},
    {title: 'State', field: 'state', format: state => createBadge(state)},
    {title: 'Address', field: 'address', className: 'muted'},
    createNumberColumn('Partitions', 'partitionCount'),
    createNumberColumn('In', 'bytesInPerSecond', format.formatByteRate),
    createNumberColumn('Out', 'bytesOutPerSecond', format.formatByteRate),
    createNumberColumn('Share of load', 'loadShare', (share, {relativeLoad}) => createBar(format.formatPercent(share), relativeLoad, 'blue')),
    createNumberColumn('p99', 'produceP99Ms', format.formatDuration),
    createNumberColumn('WAL used', 'walUsedFraction', fraction =>
      createBar(format.formatPercent(fraction), fraction, fraction > WAL_WARNING_FRACTION ? 'red' : 'green')),
    createNumberColumn('Not uploaded', 'unuploadedBytes', format.formatBytes),
    createActionColumn({label: 'Drain', isShown: ({state}) => state === 'running', onClick: ({id}) => confirmDrain(id, countDrains(id))}),
  ],
});

const eventTable = new Table(getElement('events'), {
  getKey: event => JSON.stringify(event),
  sortField: 'startTimeMs',
  descending: true,
  emptyText: 'No ownership change since this controller leader was elected.',
  columns: [
    {title: 'Start', field: 'startTimeMs', format: format.formatTime},
    {title: 'Event', field: 'type', format: type => createBadge(EVENT_LABELS[type], type)},
    createNumberColumn('From broker', 'brokerId', format.formatBrokerId),
    createNumberColumn('Partitions', 'partitionCount'),
    createNumberColumn('Duration', 'durationMs', format.formatDuration),
  ],
});

const topicTable = new Table(getElement('topics'), {
  getKey: topic => topic.name,
  sortField: 'recordCount',
  descending: true,
  emptyText: 'No topic.',
  columns: [
    {title: 'Topic', field: 'name', className: 'name'},
    createNumberColumn('Partitions', 'partitionCount'),
    createNumberColumn('Records', 'recordCount'),
    createNumberColumn('Rate', 'recordsPerSecond', format.formatRate),
    createActionColumn({label: 'Open', onClick: ({name}) => showTopic(name)}),
  ],
});

const groupTable = new Table(getElement('groups'), {
  getKey: group => group.name,
  sortField: 'lag',
  descending: true,
  emptyText: 'No broker reports a group with consumers or committed offsets.',
  columns: [
    {title: 'Group', field: 'name', className: 'name'},
    createNumberColumn('Partitions', 'partitionCount'),
    createNumberColumn('Total lag', 'lag', (lag, {partitionCount}) => (partitionCount === 0 ? 'no commit' : format.formatInteger(lag))),
    createNumberColumn('Largest lag', 'maxLag'),
    createActionColumn({label: 'Open', onClick: ({name}) => showGroup(name)}),
  ],
});

function renderHealth(text, className) {
  getElement('health').replaceWith(Object.assign(createBadge(text, className), {id: 'health', role: 'status'}));
}

function renderProblems({problems, services, totals}) {
  const getColor = ({severity}) => (severity === 'critical' ? 'red' : 'amber');
  if (problems.length > 0) renderHealth(format.formatCount(problems.length, 'problem'), getColor(problems[0]));
  else if (totals.movingPartitionCount > 0) renderHealth(`moving ${format.formatCount(totals.movingPartitionCount, 'partition')}`, 'blue');
  else renderHealth('healthy', 'green');
  renderBanners('problems', 'Problems', problems, getColor);
  serviceTable.setItems(services);
  consoleUrls = [...new Set([...consoleUrls, ...services.map(({consoleUrl}) => consoleUrl).filter(Boolean)])];
  getElement('services').parentElement.classList.add('current');
}

function renderOverview(overview) {
  const {totals} = overview;
  renderProblems(overview);
  if (!totals) throw Object.assign(new Error('Figures need a controller leader.'), {hasCurrentProblems: true});
  const totalLoad = overview.hasCurrentSample ? overview.brokers.reduce((sum, broker) => sum + getLoad(broker), 0) : null;
  const maxLoad = Math.max(...overview.brokers.map(getLoad));
  const brokers = overview.brokers.map(broker => ({
    ...broker,
    loadShare: totalLoad && broker.bytesInPerSecond != null ? getLoad(broker) / totalLoad : null,
    relativeLoad: getLoad(broker) / maxLoad,
  }));
  const runningBrokers = brokers.filter(({state}) => state === 'running');
  setRunningBrokers(runningBrokers);
  getElement('summary').textContent = [format.formatCount(runningBrokers.length, 'broker'), format.formatCount(totals.topicCount, 'topic'),
    format.formatCount(totals.partitionCount, 'partition'), `cluster ${totals.clusterId}`].join(' · ');
  getElement('cost').textContent = format.formatCostPerHour(overview.costUsdPerHour);

  const drawChart = (id, options, ...series) => drawLineChart(getElement(id), overview,
    series.map(([field, label], index) => ({field, label, color: ['blue', 'green', 'red'][index]})), options);
  drawChart('throughput-chart', {format: format.formatByteRate, minScale: 1000}, ['bytesInPerSecond', 'in'], ['bytesOutPerSecond', 'out']);
  drawChart('latency-chart', {format: format.formatDuration}, ['produceP99Ms', 'p99'], ['produceP50Ms', 'p50']);
  drawChart('cache-chart', {format: format.formatPercent, minScale: 1}, ['hotHitRatio', 'hot'], ['coldHitRatio', 'cold']);
  // Brokers upload in bursts, so most single samples are 0.
  drawChart('object-chart', {format: format.formatRate, meanWindowMs: 60_000},
    ['objectWritesPerSecond', 'PUT, LIST'], ['objectReadsPerSecond', 'GET'], ['objectFailuresPerSecond', 'failed']);
  drawTimeline(getElement('timeline'), overview);
  getElement('fleet').hidden = brokers.length <= VISIBLE_BROKER_ROW_COUNT;
  drawFleet(getElement('fleet'), brokers);
  brokerTable.setItems(brokers);
  linkTable.setItems(overview.links);
  getElement('links').parentElement.hidden = overview.links.length === 0;
  events = overview.events;
  eventTable.setItems(events);
}

function renderOffsets() {
  topicTable.setMatchingItems(offsets.topics, 'name', getElement('topic-filter').value);
  groupTable.setMatchingItems(offsets.groups, 'name', getElement('group-filter').value);
}

initializeSession();
startDiagnosis();
for (const [inputId, table] of [['topic-filter', topicTable], ['group-filter', groupTable]]) {
  getElement(inputId).oninput = () => {
    table.resetPosition();
    renderOffsets();
  };
}
new Poller({
  intervalMs: OVERVIEW_INTERVAL_MS,
  getPath: () => 'overview',
  render: renderOverview,
  panels: [document.querySelector('main'), getElement('summary'), getElement('target-field')],
  banner: getElement('connection-error'),
  onStale: ({hasCurrentProblems}) => {
    if (hasCurrentProblems) return;
    const otherUrls = consoleUrls.filter(url => new URL(url).host !== location.host);
    if (otherUrls.length > 0) getElement('connection-error').append(' Other consoles:', ...otherUrls.flatMap(url => [' ', createLink(url)]));
    renderHealth('no data', 'red');
    getElement('problems').replaceChildren();
    getElement('services').parentElement.classList.remove('current');
  },
}).restartPolling();
new Poller({
  intervalMs: OFFSETS_INTERVAL_MS,
  getPath: () => 'offsets',
  render: response => {
    offsets = response;
    getElement('groups-warning').hidden = offsets.hasAllGroups;
    renderOffsets();
  },
  panels: ['topics', 'groups'].map(id => getElement(id).parentElement),
  banner: getElement('offsets-error'),
}).restartPolling();
