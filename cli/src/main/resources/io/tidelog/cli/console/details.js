// The dialogs of a topic, of a partition's latest records and of a group.

import {confirmMove, requireOperatorToken, updateMoveTargets} from './actions.js';
import {createBadge, createElement, getElement} from './dom.js';
import * as format from './format.js';
import {Poller} from './poller.js';
import {createActionColumn, createNumberColumn, Table} from './table.js';

let runningBrokers = [];
let topic = '';
let partitions = [];
let lagRows = [];

const listMoveTargets = index => runningBrokers.filter(({id}) => id !== partitions[index].leaderId);
const formatField = text => text ?? createElement('em', {className: 'muted'}, 'null');

const settingTable = new Table(getElement('topic-settings'), {
  getKey: setting => setting.key,
  sortField: 'key',
  emptyText: 'Every setting has its default.',
  columns: [{title: 'Setting', field: 'key'}, {title: 'Value', field: 'value', className: 'text'}],
});

const partitionTable = new Table(getElement('partitions'), {
  getKey: partition => partition.index,
  sortField: 'index',
  emptyText: 'No partition.',
  columns: [
    {title: 'Partition', field: 'index'},
    createNumberColumn('Broker', 'leaderId', format.formatBrokerId),
    createNumberColumn('Start offset', 'startOffset'),
    createNumberColumn('End offset', 'endOffset'),
    createActionColumn(
      {label: 'Records', onClick: ({index}) =>
        requireOperatorToken(() => openRecords(`Latest records of ${topic}-${index}`, {topic, partition: index}))},
      {label: 'Move', isShown: ({index}) => listMoveTargets(index).length > 0,
        onClick: ({index}) => confirmMove(topic, index, listMoveTargets(index))}),
  ],
});

const recordTable = new Table(getElement('records'), {
  getKey: record => record.offset,
  sortField: 'offset',
  descending: true,
  emptyText: 'No record among the last 20 offsets.',
  columns: [
    {title: 'Offset', field: 'offset', format: (offset, {transaction}) =>
      (transaction ? createElement('span', {}, `${offset} `, createBadge(transaction, 'amber')) : String(offset))},
    {title: 'Time', field: 'timestampMs', format: format.formatTimestamp, className: 'muted'},
    {title: 'Key', field: 'key', format: formatField, className: 'text'},
    {title: 'Value', field: 'value', format: formatField, className: 'text'},
  ],
});

const topicLagTable = new Table(getElement('group-topics'), {
  getKey: row => row.topic,
  sortField: 'lag',
  descending: true,
  emptyText: 'No topic with a committed offset.',
  columns: [
    {title: 'Topic', field: 'topic', className: 'name'},
    createNumberColumn('Partitions', 'partitionCount'),
    createNumberColumn('Lag', 'lag'),
  ],
});

const partitionLagTable = new Table(getElement('group-partitions'), {
  getKey: row => `${row.topic}/${row.index}`,
  sortField: 'lag',
  descending: true,
  emptyText: 'No partition.',
  columns: [
    {title: 'Topic', field: 'topic', className: 'name'},
    createNumberColumn('Partition', 'index', String),
    createNumberColumn('Lag', 'lag'),
    createNumberColumn('Committed', 'committedOffset', offset => (offset == null ? 'none' : format.formatInteger(offset))),
    createNumberColumn('End offset', 'endOffset'),
  ],
});

/** Returns a function that opens the dialog `name`, which then polls the API path of that name. */
function createDialog(name, tables, render) {
  const dialog = getElement(`${name}-dialog`);
  let query;
  const poller = new Poller({
    intervalMs: 2000,
    getPath: () => dialog.open && `${name}?${query}`,
    render,
    panels: [dialog.querySelector('.figures')],
    banner: dialog.querySelector('.banner'),
  });
  return (title, parameters) => {
    query = new URLSearchParams(parameters);
    getElement(`${name}-title`).textContent = title;
    tables.forEach(table => table.clearItems());
    dialog.showModal();
    poller.restartPolling();
  };
}

function renderLag() {
  const filter = getElement('lag-filter').value.trim().toLowerCase();
  const rows = lagRows.filter(row => row.topic.toLowerCase().includes(filter));
  topicLagTable.setItems([...Map.groupBy(rows, row => row.topic)].map(([name, topicRows]) => ({
    topic: name,
    partitionCount: topicRows.length,
    lag: topicRows.some(({lag}) => lag == null) ? null : topicRows.reduce((sum, {lag}) => sum + lag, 0),
  })));
  partitionLagTable.setMatchingItems(lagRows, 'topic', filter);
}

const openRecords = createDialog('records', [recordTable], records => recordTable.setItems(records));

const openTopic = createDialog('topic', [settingTable, partitionTable], details => {
  settingTable.setItems(Object.entries(details.settings).map(([key, value]) => ({key, value})));
  partitions = details.partitions;
  partitionTable.setItems(partitions);
});

const openGroup = createDialog('group', [topicLagTable, partitionLagTable], rows => {
  lagRows = rows;
  renderLag();
});

getElement('lag-filter').oninput = () => {
  [topicLagTable, partitionLagTable].forEach(table => table.resetPosition());
  renderLag();
};

export function setRunningBrokers(brokers) {
  runningBrokers = brokers;
  updateMoveTargets(brokers);
}

export function showTopic(name) {
  topic = name;
  openTopic(name, {name});
}

export function showGroup(name) {
  lagRows = [];
  getElement('lag-filter').value = '';
  openGroup(name, {name});
}
