// Polls the API while the page is visible, and renders each panel.

import {confirmDrain, confirmMove, initializeSession} from './actions.js';
import {callApi} from './api.js';
import {drawFleet, drawLineChart, drawTimeline, EVENT_LABELS} from './charts.js';
import {createBadge, createBar, createElement, getElement} from './dom.js';
import * as format from './format.js';
import {Table} from './table.js';

const OVERVIEW_INTERVAL_MS = 1000;
const OFFSETS_INTERVAL_MS = 3000;
const VISIBLE_BROKER_ROW_COUNT = 10;
const WAL_WARNING_FRACTION = 0.75;

let brokers = [];
let offsets = {topics: [], groups: []};
let openTopic = '';

const createNumberColumn = (title, field, formatValue = format.formatInteger) =>
  ({title, field, className: 'number', format: formatValue});
const createButtonColumn = (label, isShown, onClick) => ({
  title: '',
  className: 'action',
  format: (_, item) => (isShown(item) ? createElement('button', {onclick: () => onClick(item)}, label) : ''),
});
const formatBrokerId = id => (id < 0 ? '–' : String(id));
const getLoad = broker => broker.bytesInPerSecond + broker.bytesOutPerSecond;
const listMoveTargets = ({leaderId}) => brokers.filter(({id, state}) => state === 'running' && id !== leaderId);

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
    createButtonColumn('Drain', ({state}) => state === 'running', ({id}) => confirmDrain(id)),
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
    createNumberColumn('From broker', 'brokerId', formatBrokerId),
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
    createButtonColumn('Partitions', () => true, ({name}) => showPartitions(name)),
  ],
});

const groupTable = new Table(getElement('groups'), {
  getKey: group => group.name,
  sortField: 'lag',
  descending: true,
  emptyText: 'No group with committed offsets.',
  columns: [
    {title: 'Group', field: 'name', className: 'name'},
    createNumberColumn('Partitions', 'partitionCount'),
    createNumberColumn('Largest lag', 'maxLag'),
    createNumberColumn('Total lag', 'lag'),
  ],
});

const partitionTable = new Table(getElement('partitions'), {
  getKey: partition => `${partition.topic}/${partition.index}`,
  sortField: 'index',
  emptyText: 'No partition.',
  columns: [
    {title: 'Partition', field: 'index'},
    createNumberColumn('Broker', 'leaderId', formatBrokerId),
    createNumberColumn('Start offset', 'startOffset'),
    createNumberColumn('End offset', 'endOffset'),
    createButtonColumn('Move', partition => listMoveTargets(partition).length > 0, ({topic, index}) =>
      confirmMove(topic, index, listMoveTargets(shownPartitions.find(partition => partition.index === index)))),
  ],
});
let shownPartitions = [];

function renderHealth(text, className) {
  getElement('health').replaceWith(Object.assign(createBadge(text, className), {id: 'health', role: 'status'}));
}

function renderOverview(overview) {
  const {totals} = overview;
  const totalLoad = overview.brokers.reduce((sum, broker) => sum + getLoad(broker), 0);
  const maxLoad = Math.max(...overview.brokers.map(getLoad));
  brokers = overview.brokers.map(broker =>
    ({...broker, loadShare: totalLoad ? getLoad(broker) / totalLoad : null, relativeLoad: getLoad(broker) / maxLoad}));
  const [runningCount, unresponsiveCount] = ['running', 'unresponsive'].map(name => brokers.filter(({state}) => state === name).length);
  if (totals.unavailablePartitionCount > 0) renderHealth(`${format.formatCount(totals.unavailablePartitionCount, 'partition')} unavailable`, 'red');
  else if (runningCount === 0) renderHealth('no broker', 'red');
  else if (unresponsiveCount > 0) renderHealth(`${format.formatCount(unresponsiveCount, 'broker')} unresponsive`, 'amber');
  else if (totals.movingPartitionCount > 0) renderHealth(`moving ${format.formatCount(totals.movingPartitionCount, 'partition')}`, 'blue');
  else renderHealth('healthy', 'green');
  getElement('summary').textContent = [format.formatCount(runningCount, 'broker'), format.formatCount(totals.topicCount, 'topic'),
    format.formatCount(totals.partitionCount, 'partition'), `cluster ${totals.clusterId}`].join(' · ');
  getElement('cost').textContent = format.formatCostPerHour(overview.costUsdPerHour);

  const drawChart = (id, options, ...series) => drawLineChart(getElement(id), overview,
    series.map(([field, label], index) => ({field, label, color: ['blue', 'green'][index]})), options);
  drawChart('throughput-chart', {format: format.formatByteRate, minScale: 1000}, ['bytesInPerSecond', 'in'], ['bytesOutPerSecond', 'out']);
  drawChart('latency-chart', {format: format.formatDuration}, ['produceP99Ms', 'p99'], ['produceP50Ms', 'p50']);
  drawChart('cache-chart', {format: format.formatPercent, minScale: 1}, ['hotHitRatio', 'hot'], ['coldHitRatio', 'cold']);
  // Brokers upload in bursts, so most single samples are 0.
  drawChart('object-chart', {format: format.formatRate, meanSampleCount: 60},
    ['objectWritesPerSecond', 'PUT, LIST'], ['objectReadsPerSecond', 'GET']);
  drawTimeline(getElement('timeline'), overview);
  getElement('fleet').hidden = brokers.length <= VISIBLE_BROKER_ROW_COUNT;
  drawFleet(getElement('fleet'), brokers);
  brokerTable.setItems(brokers);
  eventTable.setItems(overview.events);
}

function renderOffsets() {
  const filterByName = (items, inputId) =>
    items.filter(({name}) => name.toLowerCase().includes(getElement(inputId).value.trim().toLowerCase()));
  topicTable.setItems(filterByName(offsets.topics, 'topic-filter'));
  groupTable.setItems(filterByName(offsets.groups, 'group-filter'));
}

async function refreshPartitions() {
  const topic = openTopic;
  const start = Math.max(0, Math.trunc(getElement('partition-start').value));
  const partitions = await callApi(`partitions?${new URLSearchParams({topic, start})}`);
  if (topic === openTopic) partitionTable.setItems(shownPartitions = partitions);
}

function showPartitions(topic) {
  openTopic = topic;
  getElement('partitions-topic').textContent = topic;
  getElement('partition-start').value = '';
  partitionTable.setItems([]);
  getElement('partitions-dialog').showModal();
  return refreshPartitions();
}

const errorByPoller = new Map();

async function pollForever(intervalMs, refresh) {
  for (;;) {
    if (!document.hidden) {
      await refresh().then(() => errorByPoller.delete(refresh), error => errorByPoller.set(refresh, error));
      const [error] = errorByPoller.values();
      getElement('connection-error').hidden = !error;
      document.querySelector('main').classList.toggle('stale', Boolean(error));
      if (error) {
        getElement('connection-error').textContent = error.status ? error.message : 'This controller does not answer. Every controller serves the console.';
        renderHealth('no data', 'red');
      }
    }
    await new Promise(resolve => setTimeout(resolve, intervalMs));
  }
}

initializeSession();
getElement('topic-filter').oninput = renderOffsets;
getElement('group-filter').oninput = renderOffsets;
getElement('partition-start').oninput = refreshPartitions;
pollForever(OVERVIEW_INTERVAL_MS, async () => renderOverview(await callApi('overview')));
pollForever(OFFSETS_INTERVAL_MS, async () => {
  offsets = await callApi('offsets');
  renderOffsets();
  if (getElement('partitions-dialog').open) await refreshPartitions();
});
