// The panels that name causes: findings, clients, latencies, rebalances, zones and the audit log.

import {createElement, getElement, renderBanners} from './dom.js';
import * as format from './format.js';
import {Poller} from './poller.js';
import {createActionColumn, createNumberColumn, Table} from './table.js';

const INTERVAL_MS = 3000;

let groups = [];
let openGroupId;

const formatZone = zone => zone || 'unknown';
const formatLatency = durationMs => format.formatDuration(Math.round(durationMs * 100) / 100);
const formatValue = value => value ?? '–';

const clientTable = new Table(getElement('clients'), {
  getKey: ({clientId, principal, address}) => JSON.stringify([clientId, principal, address]),
  sortField: 'bytesInPerSecond',
  descending: true,
  emptyText: 'No client has sent a request.',
  columns: [
    {title: 'Client id', field: 'clientId', className: 'name'},
    {title: 'Principal', field: 'principal'},
    {title: 'Address', field: 'address', className: 'muted'},
    createNumberColumn('In', 'bytesInPerSecond', format.formatByteRate),
    createNumberColumn('Out', 'bytesOutPerSecond', format.formatByteRate),
    createNumberColumn('Requests', 'requestsPerSecond', format.formatRate),
    createNumberColumn('Errors', 'errorsPerSecond', format.formatRate),
  ],
});

const latencyTable = new Table(getElement('latencies'), {
  getKey: row => row.operation,
  sortField: 'order',
  emptyText: 'No request.',
  columns: [
    {title: 'Operation', field: 'operation'},
    createNumberColumn('p50', 'p50Ms', formatLatency),
    createNumberColumn('p99', 'p99Ms', formatLatency),
    createNumberColumn('Slow', 'slowCount', (slowCount, {count}) => `${format.formatInteger(slowCount)} of ${format.formatInteger(count)}`),
    createNumberColumn('Worst p99 (broker)', 'slowestP99Ms', (p99Ms, {slowestNodeId}) => `${formatLatency(p99Ms)} (${slowestNodeId})`),
  ],
});

const groupTable = new Table(getElement('rebalances'), {
  getKey: group => group.groupId,
  sortField: 'rebalanceCount',
  descending: true,
  emptyText: 'No group has rebalanced.',
  columns: [
    {title: 'Group', field: 'groupId', className: 'wrapped'},
    createNumberColumn('Rebalances', 'rebalanceCount'),
    {title: 'Last', field: 'timeMs', format: format.formatTime},
    {title: 'Its reason', field: 'reason', className: 'wrapped'},
    createActionColumn({label: 'Open', onClick: ({groupId}) => showRebalances(groupId)}),
  ],
});

const reasonTable = new Table(getElement('rebalance-reasons'), {
  getKey: rebalance => rebalance.order,
  sortField: 'order',
  emptyText: 'No rebalance in the last 10 minutes.',
  columns: [{title: 'Time', field: 'timeMs', format: format.formatTime}, {title: 'Reason', field: 'reason', className: 'wrapped'}],
});

const zoneTable = new Table(getElement('zones'), {
  getKey: ({traffic, brokerZone, peerZone}) => JSON.stringify([traffic, brokerZone, peerZone]),
  sortField: 'bytesPerSecond',
  descending: true,
  emptyText: 'No traffic.',
  columns: [
    {title: 'Traffic', field: 'traffic'},
    {title: 'Broker', field: 'brokerZone', format: formatZone},
    {title: 'Peer', field: 'peerZone', format: formatZone},
    createNumberColumn('Rate', 'bytesPerSecond', format.formatByteRate),
  ],
});

const auditTable = new Table(getElement('audit'), {
  getKey: event => event.order,
  sortField: 'order',
  emptyText: 'No event matches.',
  columns: [
    {title: 'Time', field: 'timeMs', format: format.formatDateTime},
    {title: 'Principal', field: 'principal', format: (principal, {clientId}) => createElement('span', {title: clientId}, principal)},
    {title: 'Address', field: 'address', className: 'muted'},
    {title: 'Action', field: 'action', format: (action, {count}) => (count > 1 ? `${action} (${format.formatInteger(count)} times)` : action)},
    {title: 'Resource', field: 'resource', className: 'wrapped'},
    {title: 'Old value', field: 'oldValue', format: formatValue, className: 'wrapped'},
    {title: 'New value', field: 'newValue', format: formatValue, className: 'wrapped'},
  ],
});

const addOrder = items => items.map((item, order) => ({...item, order}));

function renderReasons() {
  reasonTable.setItems(addOrder(groups.find(({groupId}) => groupId === openGroupId)?.rebalances ?? []));
}

function showRebalances(groupId) {
  openGroupId = groupId;
  getElement('rebalance-title').textContent = `Rebalances of ${groupId}`;
  renderReasons();
  getElement('rebalance-dialog').showModal();
}

function renderDiagnosis(diagnosis) {
  renderBanners('findings', 'Findings', diagnosis.findings.map(({kind, cause, action}) => ({cause: `${kind}: ${cause}`, action})), () => 'violet');
  Object.assign(getElement('diagnosis-warning'), {
    hidden: diagnosis.silentNodeIds.length === 0,
    textContent: `These figures lack the brokers that do not answer: ${diagnosis.silentNodeIds.join(', ')}.`,
  });
  clientTable.setItems(diagnosis.clients.map(rate => ({...rate, ...rate.client})));
  latencyTable.setItems(addOrder(diagnosis.latencies));
  groups = diagnosis.groups;
  groupTable.setItems(groups.map(group => ({...group, ...group.rebalances[0]})));
  renderReasons();
  zoneTable.setItems(diagnosis.zones);
}

export function startDiagnosis() {
  new Poller({
    intervalMs: INTERVAL_MS,
    getPath: () => 'diagnosis',
    render: renderDiagnosis,
    panels: ['clients', 'latencies', 'rebalances', 'zones'].map(getElement),
    banner: getElement('diagnosis-error'),
    onStale: () => getElement('findings').replaceChildren(),
  }).restartPolling();
  const auditPoller = new Poller({
    intervalMs: INTERVAL_MS,
    getPath: () => `audit?${new URLSearchParams({category: getElement('audit-category').value, text: getElement('audit-filter').value.trim()})}`,
    render: events => auditTable.setItems(addOrder(events.map(event => ({...event, ...event.actor, ...event.change})))),
    panels: [getElement('audit')],
    banner: getElement('audit-error'),
  });
  getElement('audit-category').onchange = getElement('audit-filter').oninput = () => {
    auditTable.resetPosition();
    auditPoller.restartPolling();
  };
  auditPoller.restartPolling();
}
