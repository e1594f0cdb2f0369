// The operator's actions, each confirmed in a dialog that asks for the token when it is missing.

import {callApi, getToken, setToken} from './api.js';
import {createElement, getElement} from './dom.js';
import {formatCount} from './format.js';

function openDialog({title, description, submitLabel, targets = [], sendRequest}) {
  const [dialog, submitButton, tokenField] = ['action-dialog', 'action-submit', 'token-field'].map(getElement);
  getElement('action-title').textContent = title;
  getElement('action-description').textContent = description;
  getElement('action-error').textContent = '';
  getElement('token').value = getToken();
  getElement('target').replaceChildren(...targets.map(({id, partitionCount}) =>
    createElement('option', {value: id}, `Broker ${id} (${formatCount(partitionCount, 'partition')})`)));
  getElement('target-field').hidden = targets.length === 0;
  tokenField.hidden = getToken() !== '';
  submitButton.textContent = submitLabel;
  getElement('action-form').onsubmit = async event => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      const token = getElement('token').value.trim();
      await sendRequest(token, Number(getElement('target').value));
      storeToken(token);
      dialog.close();
    } catch (error) {
      getElement('action-error').textContent = error.message;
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
  openDialog({
    title: `Drain broker ${brokerId}?`,
    description: 'Its partitions move to other brokers. It then uploads its data and exits.',
    submitLabel: 'Drain',
    sendRequest: token => callApi('drain', {brokerId}, token),
  });
}

export function confirmMove(topic, partition, targets) {
  openDialog({
    title: `Move ${topic}-${partition}`,
    description: 'The balancer leaves a moved partition on its broker.',
    submitLabel: 'Move',
    targets,
    sendRequest: (token, brokerId) => callApi('move', {topic, partition, brokerId}, token),
  });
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
