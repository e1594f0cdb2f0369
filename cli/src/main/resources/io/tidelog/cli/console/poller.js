import {callApi} from './api.js';
import {formatTime} from './format.js';

/** A request that takes longer marks the figures as old, without waiting for its timeout. */
export const OVERDUE_MS = 3000;

/**
 * Polls one API path while the page is visible. It dims its panels and says why whenever their figures are old.
 *
 * `options` has `intervalMs`, `getPath()`, which returns nothing to pause, `render(response)`, which throws if the
 * response has no figures, `panels`, a `banner` element and optionally `onStale(error)`.
 */
export class Poller {
  #options;
  #requestCount = 0;
  #timer;
  #updateTimeMs;

  constructor(options) {
    this.#options = options;
    document.addEventListener('visibilitychange', () => {
      if (document.hidden) this.#setDimmed(true);
      else this.#poll();
    });
  }

  /** Polls now, for a new path, and ignores the responses to earlier requests. */
  restartPolling() {
    this.#updateTimeMs = null;
    this.#options.banner.hidden = true;
    this.#poll();
  }

  async #poll() {
    const {intervalMs, getPath, render, banner} = this.#options;
    const requestNumber = ++this.#requestCount;
    const isCurrent = () => requestNumber === this.#requestCount;
    clearTimeout(this.#timer);
    const path = getPath();
    if (!path || document.hidden) return;
    this.#timer = setTimeout(() => banner.hidden && this.#markStale(new Error('The answer is overdue.')), OVERDUE_MS);
    try {
      const response = await callApi(path);
      if (!isCurrent()) return;
      render(response);
      this.#updateTimeMs = Date.now();
      this.#setDimmed(false);
      banner.hidden = true;
    } catch (error) {
      if (!isCurrent()) return;
      this.#markStale(error);
    }
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#poll(), intervalMs);
  }

  #markStale(error) {
    const {banner, onStale} = this.#options;
    banner.textContent = error.message + (this.#updateTimeMs ? ` The dimmed figures are from ${formatTime(this.#updateTimeMs)}.` : '');
    banner.hidden = false;
    this.#setDimmed(true);
    onStale?.(error);
  }

  #setDimmed(dimmed) {
    this.#options.panels.forEach(panel => panel.classList.toggle('stale', dimmed));
  }
}
