import { fetchResource } from './api.js';
import { createError, createNote, getElement } from './dom.js';

/** A request can scan a whole slice, so a panel waits this multiple of its duration before it repeats one. */
const IDLE_FACTOR = 10;
const MAX_IDLE_MILLIS = 30_000;

/** An element that shows an API resource, and reloads it when the state that it depends on changes. */
export class Panel {
  #element;
  #resource;
  #createContent;
  /** The query that is shown, or null. The answer to any other is discarded. */
  #query = null;

  constructor(id, resource, createContent) {
    this.#element = getElement(id);
    this.#resource = resource;
    this.#createContent = createContent;
  }

  clearContent() {
    this.#query = null;
    this.#element.replaceChildren();
  }

  /** Replaces the content by the answer for the given parameters. The promise resolves once that has loaded. */
  showQuery(parameters) {
    this.#query = { parameters, version: null, json: '', nextLoadMillis: 0 };
    this.#element.replaceChildren(createNote('Loading.'));
    return this.#loadContent(this.#query);
  }

  /** Repeats the query if it failed, or if the version differs from that of the last request. */
  refreshContent(version) {
    const query = this.#query;
    if (query && query.version !== version && performance.now() >= query.nextLoadMillis) {
      query.version = version;
      this.#loadContent(query);
    }
  }

  /** Lets the next refresh repeat a failed query without delay. */
  retryIfFailed() {
    if (this.#query?.version === null) this.#query.nextLoadMillis = 0;
  }

  async #loadContent(query) {
    const startMillis = performance.now();
    query.nextLoadMillis = Number.POSITIVE_INFINITY;
    const [{ value, reason }] = await Promise.allSettled([fetchResource(this.#resource, query.parameters)]);
    if (query !== this.#query) return;
    const endMillis = performance.now();
    // A wrong table or key stays wrong.
    if (reason?.cause !== 400) {
      query.nextLoadMillis = endMillis + Math.min(MAX_IDLE_MILLIS, IDLE_FACTOR * (endMillis - startMillis));
    }
    if (reason) query.version = null;
    const message = reason?.cause ? reason.message : 'This relay does not answer.';
    const json = JSON.stringify(reason ? message : value);
    if (json !== query.json) {
      query.json = json;
      this.#element.replaceChildren(...(reason ? [createError(message)] : this.#createContent(value)));
    }
  }
}
