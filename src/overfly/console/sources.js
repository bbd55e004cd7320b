// What the page keeps reading from its site. Each source is current, old or unknown, and so is each panel that shows it.

import { sleep } from "./api.js";
import { span } from "./time.js";

export const OVERDUE_WALL_S = 4;

export class Source {
  #heardMs = null;
  #trouble = null;
  #status = null;

  /** `name` says what it is about, and `everyWallS` how often it should be heard. */
  constructor(name, everyWallS) {
    Object.assign(this, { name, everyWallS });
  }

  /** Repeats the work while the tab is in view. */
  poll(work) {
    return this.follow(async () => {
      await work();
      this.heard();
    }, this.everyWallS);
  }

  /** As `poll`, for work that goes on, and calls `heard` itself. */
  async follow(work, restWallS = 1) {
    for (;;) {
      if (!document.hidden) await work().catch((error) => this.failed(error));
      await sleep(restWallS);
    }
  }

  heard() {
    [this.#heardMs, this.#trouble] = [performance.now(), null];
  }

  failed(error) {
    if (error.status === 401) location.reload();
    [this.#trouble, this.#status] = [error.message, error.status];
    console.warn(error);
  }

  /** From now on it is about something else, which has yet to be heard. */
  turnTo(name) {
    [this.name, this.#heardMs, this.#trouble] = [name, null, null];
  }

  get isCurrent() {
    return this.state === "current";
  }

  get state() {
    if (this.#heardMs === null) return "unknown";
    return this.#ageS > this.everyWallS + OVERDUE_WALL_S ? "old" : "current";
  }

  get words() {
    if (this.state === "old") return `no word of ${this.name} for ${span(this.#ageS)}`;
    return this.#trouble ? `${this.name} cannot be read` : `waiting for ${this.name}`;
  }

  get trouble() {
    return this.#trouble;
  }

  /** Whether the site answers, and has for a while said that it cannot tell. */
  get isUnavailable() {
    return !this.isCurrent && this.#status === 503;
  }

  get #ageS() {
    return (performance.now() - this.#heardMs) / 1000;
  }
}

/** The source that is furthest from current, if any is not. */
export const worstOf = (sources) =>
  sources.find(({ state }) => state === "unknown") ?? sources.find(({ state }) => state === "old");

/** Has a panel say so while any of its sources is not current. */
export function marked(panel, ...sources) {
  const worst = worstOf(sources);
  Object.assign(panel.dataset, { state: worst?.state ?? "current", note: worst?.words ?? "" });
  return panel;
}
