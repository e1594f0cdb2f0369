// The operator's actions, each confirmed in a dialog that asks for the token when it is missing.

import {callApi, getToken, setToken} from './api.js';
import {createElement, getElement} from './dom.js';
import {formatCount} from './format.js';

const RESULT_POLL_INTERVAL_MS = 1000;

let dialogCount = 0;

/** Shows `pendingText` until `isComplete()`, and then `resultText`, for as long as this dialog is open. */
async function reportResult({pendingText, resultText, isComplete}) {
  const dialogNumber = dialogCount;
  const isOpen = () => dialogNumber === dialogCount && getElement('action-dialog').open;
  ['target-field', 'token-field', 'action-submit'].forEach(id => { getElement(id).hidden = true; });
  getElement('action-cancel').textContent = 'Close';
  for (let text = pendingText; isOpen();) {
    getElement('action-result').textContent = text;
    if (text === resultText) return;
    await new Promise(resolve => setTimeout(resolve, RESULT_POLL_INTERVAL_MS));
    text = await isComplete().then(complete => (complete ? resultText : pendingText),
      error => `The request was accepted, but its outcome is unknown. ${error.message}`);
  }
}

/** An action has a `result` for `reportResult`. Without one, the dialog only asks for a token and calls `onSuccess`. */
function openDialog({title, description, submitLabel, targets = [], sendRequest, result, onSuccess}) {
  const dialogNumber = ++dialogCount;
  const [dialog, submitButton, tokenField] = ['action-dialog', 'action-submit', 'token-field'].map(getElement);
  getElement('action-title').textContent = title;
  getElement('action-description').textContent = description;
  getElement('action-error').textContent = '';
  getElement('action-result').textContent = '';
  getElement('action-cancel').textContent = 'Cancel';
  getElement('token').value = getToken();
  getElement('target').replaceChildren(...targets.map(({id, partitionCount}) =>
    createElement('option', {value: id}, `Broker ${id} (${formatCount(partitionCount, 'partition')})`)));
  getElement('target-field').hidden = targets.length === 0;
  tokenField.hidden = Boolean(result && getToken());
  Object.assign(submitButton, {textContent: submitLabel, hidden: false, disabled: false});
  getElement('action-form').onsubmit = async event => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      const token = getElement('token').value.trim();
      await sendRequest(token, Number(getElement('target').value));
      storeToken(token);
      if (dialogNumber !== dialogCount) return;
      getElement('action-error').textContent = '';
      if (result) reportResult(result);
      else dialog.close();
      onSuccess?.();
    } catch (error) {
      if (dialogNumber !== dialogCount) return;
      const isOutcomeUnknown = result && !(error.status < 500);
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

export function confirmDrain(brokerId) {
  let initialEventCount;
  openDialog({
    title: `Drain broker ${brokerId}?`,
    description: 'Its partitions move to other brokers. It then uploads its data and exits.',
    submitLabel: 'Drain',
    sendRequest: token => callApi('drain', {brokerId}, token),
    result: {
      pendingText: `Broker ${brokerId} is draining. That continues after this dialog is closed.`,
      resultText: `Broker ${brokerId} has drained.`,
      isComplete: async () => {
        const {totals, brokers, events} = await callApi('overview');
        if (!totals) throw new Error('No controller leader answers.');
        // A process manager may start the broker again before a poll sees it stopped.
        const eventCount = events.filter(event => event.type === 'DRAIN' && event.brokerId === brokerId).length;
        initialEventCount ??= eventCount;
        return eventCount > initialEventCount || brokers.some(({id, state}) => id === brokerId && state === 'stopped');
      },
    },
  });
}

export function confirmMove(topic, partition, targets) {
  openDialog({
    title: `Move ${topic}-${partition}`,
    description: 'The balancer leaves a moved partition on its broker.',
    submitLabel: 'Move',
    targets,
    sendRequest: (token, brokerId) => callApi('move', {topic, partition, brokerId}, token),
    result: {
      pendingText: 'The partition is moving. That continues after this dialog is closed.',
      resultText: 'The partition has moved.',
      isComplete: async () => {
        const {partitions} = await callApi(`topic?${new URLSearchParams({name: topic})}`);
        return partitions[partition].leaderId === Number(getElement('target').value);
      },
    },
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

/** Takes the token from a link of the form `#token=...`, and removes it from the address bar. */
export function initializeSession() {
  const adoptLinkToken = () => {
    storeToken(new URLSearchParams(location.hash.slice(1)).get('token') ?? getToken());
    history.replaceState(null, '', location.pathname);
  };
  adoptLinkToken();
  addEventListener('hashchange', adoptLinkToken);
  getElement('action-cancel').onclick = () => getElement('action-dialog').close();
  getElement('sign-in').onclick = () => (getToken() ? storeToken('') : openDialog({
    title: 'Sign in',
    description: 'The token stays in this tab.',
    submitLabel: 'Sign in',
    sendRequest: token => callApi('session', undefined, token),
  }));
}
