// The operator's actions, each confirmed in a dialog that asks for the token when it is missing.

import {callApi, getToken, setToken} from './api.js';
import {createElement, getElement} from './dom.js';
import {formatCount} from './format.js';
import {OVERDUE_MS} from './poller.js';

const RESULT_POLL_INTERVAL_MS = 1000;

let dialogCount = 0;

/** Shows the action's status from the API's `path`, until it is complete or this dialog is closed. */
async function reportResult(path) {
  const dialogNumber = dialogCount;
  ['target-field', 'token-field', 'action-submit'].forEach(id => { getElement(id).hidden = true; });
  getElement('action-cancel').textContent = 'Close';
  getElement('action-result').textContent = 'The request was accepted.';
  const isOpen = () => dialogNumber === dialogCount && getElement('action-dialog').open;
  const showText = text => {
    if (isOpen()) getElement('action-result').textContent = text;
  };
  const showError = message => showText(`The request was accepted, but its outcome is unknown. ${message}`);
  while (isOpen()) {
    const overdueTimer = setTimeout(() => showError('The answer is overdue.'), OVERDUE_MS);
    try {
      const {isComplete, description} = await callApi(path);
      showText(description);
      if (isComplete) return;
    } catch (error) {
      showError(error.message);
    } finally {
      clearTimeout(overdueTimer);
    }
    await new Promise(resolve => setTimeout(resolve, RESULT_POLL_INTERVAL_MS));
  }
}

/** A target that is not among `runningBrokers` is disabled instead of removed, so that the selection does not change. */
export function updateMoveTargets(runningBrokers) {
  for (const option of getElement('target').options) {
    const broker = runningBrokers.find(({id}) => id === Number(option.value));
    const text = `Broker ${option.value} (${broker ? formatCount(broker.partitionCount, 'partition') : 'unavailable'})`;
    if (option.textContent !== text) Object.assign(option, {textContent: text, disabled: !broker});
  }
}

/** An action has `getStatusPath(targetId)`. Without it, the dialog only asks for a token and calls `onSuccess`. */
function openDialog({title, description, submitLabel, targets = [], sendRequest, getStatusPath, onSuccess}) {
  const dialogNumber = ++dialogCount;
  const [dialog, submitButton, tokenField] = ['action-dialog', 'action-submit', 'token-field'].map(getElement);
  getElement('action-title').textContent = title;
  getElement('action-description').textContent = description;
  getElement('action-error').textContent = '';
  getElement('action-result').textContent = '';
  getElement('action-cancel').textContent = 'Cancel';
  getElement('token').value = getToken();
  getElement('target').replaceChildren(...targets.map(({id}) => createElement('option', {value: id})));
  updateMoveTargets(targets);
  getElement('target-field').hidden = targets.length === 0;
  tokenField.hidden = Boolean(getStatusPath && getToken());
  Object.assign(submitButton, {textContent: submitLabel, hidden: false, disabled: false});
  getElement('action-form').onsubmit = async event => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      const token = getElement('token').value.trim();
      const targetId = Number(getElement('target').value);
      await sendRequest(token, targetId);
      storeToken(token);
      if (dialogNumber !== dialogCount) return;
      getElement('action-error').textContent = '';
      if (getStatusPath) reportResult(getStatusPath(targetId));
      else dialog.close();
      onSuccess?.();
    } catch (error) {
      if (dialogNumber !== dialogCount) return;
      const isOutcomeUnknown = getStatusPath && !(error.status < 500);
      getElement('action-error').textContent =
        (isOutcomeUnknown ? 'The outcome is unknown: the request may still take effect. ' : '') + error.message;
      if (error.status === 401) tokenField.hidden = false;
    }
    submitButton.disabled = false;
  };
  dialog.showModal();
}

function storeToken(token) {
  setToken(token);
  getElement('sign-in').textContent = token ? 'Sign out' : 'Sign in';
}

export function confirmDrain(brokerId, initialDrainCount) {
  openDialog({
    title: `Drain broker ${brokerId}?`,
    description: 'Its partitions move to other brokers. It then uploads its data and exits.',
    submitLabel: 'Drain',
    sendRequest: token => callApi('drain', {brokerId}, token),
    getStatusPath: () => `drain-status?${new URLSearchParams({broker: brokerId, initialDrainCount})}`,
  });
}

export function confirmMove(topic, partition, targets) {
  openDialog({
    title: `Move ${topic}-${partition}`,
    description: 'The balancer leaves a moved partition on its broker.',
    submitLabel: 'Move',
    targets,
    sendRequest: (token, brokerId) => callApi('move', {topic, partition, brokerId}, token),
    getStatusPath: broker => `move-status?${new URLSearchParams({topic, partition, broker})}`,
  });
}

/** Calls `onSuccess` once the session has the operator's token, for which it asks if necessary. */
export function requireOperatorToken(onSuccess) {
  const sendRequest = token => callApi('operator-session', undefined, token);
  const askForToken = () => openDialog(
    {title: 'Sign in', description: 'Records need the operator’s token.', submitLabel: 'Sign in', sendRequest, onSuccess});
  if (getToken()) sendRequest(getToken()).then(onSuccess, error => (error.status === 401 ? askForToken() : onSuccess()));
  else askForToken();
}

const openSignInDialog = () => openDialog({
  title: 'Sign in',
  description: 'The token stays in this tab.',
  submitLabel: 'Sign in',
  sendRequest: token => callApi('session', undefined, token),
});

/** Signs out and shows the reason if the controller refuses the stored token. */
async function verifyToken() {
  const token = getToken();
  try {
    if (token) await callApi('session');
  } catch (error) {
    if (error.status !== 401 || token !== getToken()) return;
    storeToken('');
    openSignInDialog();
    getElement('action-error').textContent = error.message;
  }
}

/** Takes the token from a link of the form `#token=...`, and removes it from the address bar. */
export function initializeSession() {
  const adoptLinkToken = () => {
    storeToken(new URLSearchParams(location.hash.slice(1)).get('token') ?? getToken());
    history.replaceState(null, '', location.pathname);
    verifyToken();
  };
  adoptLinkToken();
  addEventListener('hashchange', adoptLinkToken);
  getElement('action-cancel').onclick = () => getElement('action-dialog').close();
  getElement('sign-in').onclick = () => (getToken() ? storeToken('') : openSignInDialog());
}
