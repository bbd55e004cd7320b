// The list of jobs. Only the rows in view exist, so its cost does not follow the number of jobs.

import { $, bar, html, jobHref, show } from "./dom.js";
import { STATUS_TONE, hasEnded, isLate, latencyOf } from "./jobs.js";
import { clock, count, moment, span, timeOfDay } from "./time.js";

const ROW_PX = 28;
const BAR_TARGETS = 1.5;
const FILTERS = {
  "All": () => true,
  "Under way": (job) => !hasEnded(job),
  "Over target": (job, targetS) => job.status !== "cancelled" && latencyOf(job, 0) > targetS,
  "Set back": (job) => job.setback,
  "Failed": (job) => job.status === "failed",
};

export class JobList {
  #jobs = [];
  #shown = [];
  #targetS = 0;
  #filter = "All";

  constructor(source) {
    this.source = source;
    $("#filters").append(...Object.keys(FILTERS).map((name) => html("button", { onclick: () => this.#choose(name) })));
    $("#list").onscroll = () => this.#drawRows();
    $("#search").oninput = () => this.#choose(this.#filter);
  }

  draw(jobs, targetS) {
    [this.#jobs, this.#targetS] = [jobs, targetS];
    const sought = $("#search").value.toLowerCase();
    const found = sought ? jobs.filter((job) => job.key.toLowerCase().includes(sought)) : jobs;
    Object.entries(FILTERS).forEach(([name, admits], i) => {
      const [admitted, button] = [found.filter((job) => admits(job, targetS)), $("#filters").children[i]];
      if (name === this.#filter) this.#shown = admitted;
      const words = this.source.state === "unknown" ? name : `${name} ${count(admitted.length)}`;
      if (button.textContent !== words) button.textContent = words;
      button.setAttribute("aria-pressed", name === this.#filter);
    });
    this.#drawRows();
  }

  #choose(filter) {
    this.#filter = filter;
    $("#list").scrollTop = 0;
    this.draw(this.#jobs, this.#targetS);
  }

  #drawRows() {
    const { scrollTop, clientHeight, firstElementChild: sheet } = $("#list");
    const first = Math.floor(scrollTop / ROW_PX);
    const inView = this.#shown.slice(first, first + Math.ceil(clientHeight / ROW_PX) + 1);
    sheet.style.height = `${this.#shown.length * ROW_PX}px`;
    const rows = inView.map((job, i) => this.#row(job, first + i));
    show(sheet, rows.length ? rows : [html("div", { class: "empty" }, this.#whyEmpty())]);
  }

  #whyEmpty() {
    const { state, trouble } = this.source;
    if (state !== "current") return trouble ? `The jobs cannot be read: ${trouble}` : "Reading the jobs…";
    return this.#jobs.length ? "No job matches." : "No jobs yet: place one with overfly order.";
  }

  #row(job, place) {
    const latencyS = latencyOf(job, clock.now());
    const tone = isLate(job) ? "bad" : latencyS > this.#targetS ? "warn" : hasEnded(job) ? "good" : "busy";
    return html("a", { class: "job", href: jobHref(job.key), style: { top: `${place * ROW_PX}px` } },
      html("span", { class: "key" }, html("span", { title: job.key }, job.key),
        job.priority === "urgent" && html("em", { class: "busy" }, "urgent"),
        job.setback && html("em", { class: "warn", title: job.setback }, "set back")),
      html("span", { class: STATUS_TONE[job.status] ?? "busy" }, job.removed ?? [job.status, isLate(job) && " late"]),
      html("span", { class: "dim" }, moment(job.start_s, timeOfDay)),
      latencyS === Infinity
        ? html("span", { class: "dim" }, job.reason)
        : html("span", { class: "wait" },
            bar(latencyS / (BAR_TARGETS * this.#targetS), tone),
            html("span", { class: hasEnded(job) ? "" : "dim" }, hasEnded(job) ? "" : "≈ ", span(latencyS))));
  }
}
