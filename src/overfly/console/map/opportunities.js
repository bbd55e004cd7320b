// The next opportunities over a new order's area, of which the order may name one.

import { send } from "../api.js";
import { html, show } from "../dom.js";
import { percent, row, when } from "./words.js";

export class OpportunityList {
  /** The opportunity that the order names, if any. */
  chosen = undefined;
  /** The one that was chosen, if it has ceased to be so without a click. */
  dropped = undefined;
  #asked = "";
  #sought = "";
  #searching = null;
  #found = null;

  constructor(element, onChoice) {
    [this.element, this.onChoice] = [element, onChoice];
  }

  /** Lists those for a `request`, or none without one. A choice lasts while its area and dates do, and while it is listed. */
  async list(request, after) {
    if (this.#asked === (this.#asked = JSON.stringify(request ?? null))) return;
    this.#searching?.abort();
    if (this.#sought !== (this.#sought = JSON.stringify({ ...request, max_cloud_percent: null }))) this.#drop();
    this.#show(request ? [html("p", { class: "dim" }, "Searching…")] : []);
    if (!request) return;
    const { signal } = (this.#searching = new AbortController());
    try {
      await after;
      this.#found = await send("POST", "opportunities", request, signal);
      if (signal.aborted) return;
      this.#draw();
      if (this.#found.opportunities.some(({ id }) => id === this.chosen?.id)) return;
    } catch (error) {
      if (signal.aborted) return;
      this.expire();
      this.#show([html("p", { class: "warn" }, error.message)]);
    }
    if (this.#drop()) this.onChoice();
  }

  /** The next `list` searches again, even for the same request. */
  expire() {
    this.#asked = "";
  }

  clear() {
    this.list(null);
    this.dropped = undefined;
  }

  /** Returns the choice that it ends, if there is one. */
  #drop() {
    const { chosen } = this;
    [this.chosen, this.dropped] = [undefined, chosen ?? this.dropped];
    return chosen;
  }

  #choose(id) {
    this.chosen = this.#found.opportunities.find((it) => it.id === id && id !== this.chosen?.id);
    this.dropped = undefined;
    this.#draw();
    this.onChoice();
  }

  #draw() {
    const { opportunities, until, cloudy_percent } = this.#found;
    const rows = opportunities.map(({ id, satellite, start, off_nadir_deg, steepest_deg, share_in_view, cloudy_chance }) =>
      row("button", { type: "button", "data-opportunity": id, "aria-pressed": id === this.chosen?.id, onclick: () => this.#choose(id) },
        when(start), html("span", {}, satellite),
        [
          `${Math.round(off_nadir_deg)}° to ${Math.round(steepest_deg)}° off nadir`,
          share_in_view < 1 && `${Math.floor(100 * share_in_view)}% in view`,
          cloudy_chance !== null && `${percent(cloudy_chance)} chance of over ${cloudy_percent}% cloud`,
        ].filter(Boolean).join(" · ")));
    const note = rows.length ? "Choose one, or leave it to the planner." : `No satellite can see it until ${when(until)}.`;
    this.#show([html("p", { class: "dim" }, note), ...rows]);
  }

  #show(children) {
    show(this.element, children.length ? [html("h3", {}, "Opportunities"), ...children] : []);
  }
}
