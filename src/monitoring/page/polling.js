// Fetches a path of the API repeatedly, and knows how old its last response is.
'use strict';

const MIN_POLL_INTERVAL_MS = 1000;
// Long enough for the timeline of a large job over a slow link.
const REQUEST_TIMEOUT_MS = 15000;
// The page occupies the coordinator for at most a tenth of the time.
const INTERVAL_TO_DURATION_RATIO = 10;
// The shortest of this many requests sets the interval, so that one slow response does not.
const DURATION_SAMPLE_COUNT = 3;
// The coordinator answers within 2 s even if its scheduler does not.
const MAX_RESPONSE_DELAY_MS = 2500;

// The browser discards a rejected token, so any later request would wait for its password dialog.
let tokenError = null;

async function fetchJson(path) {
  if (tokenError) throw tokenError;
  // fetch() rejects a URL with credentials, which the page's own URL may have.
  const url = new URL(path, location.origin + location.pathname);
  const options = {headers: {'X-Requested-With': 'fetch'}, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)};
  const response = await fetch(url, options).catch(() => {
    throw new Error('The coordinator does not answer.');
  });
  if (response.ok) return response.json();
  if (response.status === 401) {
    tokenError = new Error('The coordinator rejects the token (HTTP 401): reload the page and enter the current one.');
    throw tokenError;
  }
  // The response of a proxy may not be JSON.
  const body = await response.json().catch(() => ({}));
  throw new Error(`The response is HTTP ${response.status}: ${body.error ?? response.statusText}.`);
}

class Poller {
  value = null;  // The last response for the current path.
  error = null;  // Why the last request failed, if it did.
  #path = null;
  #maxIntervalMs;
  #onChange;
  #intervalMs = MIN_POLL_INTERVAL_MS;
  #durationsMs = [0];
  #valueTimeMs = 0;  // By Date.now(), which also advances while the computer is suspended.
  #requestCount = 0;
  #timer = null;

  constructor(maxIntervalMs, onChange) {
    this.#maxIntervalMs = maxIntervalMs;
    this.#onChange = onChange;
    document.addEventListener('visibilitychange', () => document.hidden || this.#poll());
  }

  // Starts polling `path`, or stops if it is null.
  setPath(path) {
    if (path === this.#path) return;
    this.#path = path;
    this.value = this.error = null;
    this.#valueTimeMs = Date.now();
    this.#poll();
  }

  getAgeSeconds() {
    return Math.floor((Date.now() - this.#valueTimeMs) / 1000);
  }

  // Returns why `value` is out of date, or null.
  getStaleReason() {
    if (tokenError) return tokenError.message;
    const isOverdue = Date.now() - this.#valueTimeMs > this.#intervalMs + MAX_RESPONSE_DELAY_MS;
    return this.error ?? (this.#path !== null && isOverdue ? 'The coordinator has not answered yet.' : null);
  }

  async #poll() {
    clearTimeout(this.#timer);
    const requestNumber = ++this.#requestCount;
    if (this.#path === null || (document.hidden && this.value)) return;
    const startMs = Date.now();
    const result = await fetchJson(this.#path).then((value) => ({value}), (error) => ({error}));
    if (requestNumber !== this.#requestCount) return;
    this.error = result.error?.message ?? null;
    if (!result.error) {
      this.value = result.value;
      this.#valueTimeMs = Date.now();
      this.#durationsMs = [...this.#durationsMs, Date.now() - startMs].slice(-DURATION_SAMPLE_COUNT);
      const intervalMs = INTERVAL_TO_DURATION_RATIO * Math.min(...this.#durationsMs);
      this.#intervalMs = Math.min(Math.max(intervalMs, MIN_POLL_INTERVAL_MS), this.#maxIntervalMs);
    }
    this.#timer = setTimeout(() => this.#poll(), this.#intervalMs);
    this.#onChange();
  }
}
