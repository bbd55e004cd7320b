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
  "Set back": (job, _, jobs) => jobs.setbackOf(job),
  "Failed": (job) => job.status === "failed",
};

/** A failed job counts as the slowest, and a cancelled one has no latency. */
function slowestFirst(jobs) {
  const nowS = clock.now();
  const rank = (job) => (job.status === "cancelled" ? -1 : Math.min(latencyOf(job, nowS), Number.MAX_VALUE));
  return jobs.sort((a, b) => rank(b) - rank(a));
}

const ORDERS = { start: (jobs) => jobs.sort((a, b) => b.start_s - a.start_s), latency: slowestFirst };

function exactFirst(jobs, sought) {
  const isExact = ({ key }) => key.toLowerCase() === sought;
  return sought ? jobs.sort((a, b) => isExact(b) - isExact(a)) : jobs;
}

export class JobList {
  #jobs;
  #shown = [];
  #targetS = 0;
  #filter = "All";
  #order = "start";

  constructor(jobs) {
    this.#jobs = jobs;
    $("#filters").append(...Object.keys(FILTERS).map((name) => html("button", { onclick: () => this.#choose(name) })));
    const headings = [...document.querySelectorAll("[data-order]")];
    for (const heading of headings) {
      heading.onclick = () => {
        this.#order = heading.dataset.order;
        for (const other of headings) other.setAttribute("aria-pressed", other === heading);
        this.#choose(this.#filter);
      };
    }
    $("#list").onscroll = () => this.#drawRows();
    $("#list").onkeydown = ({ key }) => key === "Tab" && this.#drawRows();
    $("#search").oninput = () => this.#choose(this.#filter);
  }

  draw(targetS) {
    this.#targetS = targetS;
    const [{ all, source }, sought] = [this.#jobs, $("#search").value.trim().toLowerCase()];
    const found = sought ? all.filter((job) => job.key.toLowerCase().includes(sought)) : all;
    Object.entries(FILTERS).forEach(([name, admits], i) => {
      const [admitted, button] = [found.filter((job) => admits(job, targetS, this.#jobs)), $("#filters").children[i]];
      if (name === this.#filter) this.#shown = exactFirst(ORDERS[this.#order](admitted), sought);
      const words = source.state === "unknown" ? name : `${name} ${count(admitted.length)}`;
      if (button.textContent !== words) button.textContent = words;
      button.setAttribute("aria-pressed", name === this.#filter);
    });
    this.#drawRows();
  }

  #choose(filter) {
    this.#filter = filter;
    $("#list").scrollTop = 0;
    this.draw(this.#targetS);
  }

  /** The row that has the focus exists wherever it is, and so do its neighbours, to which Tab leads. */
  #drawRows() {
    const { scrollTop, clientHeight, firstElementChild: sheet } = $("#list");
    const first = Math.floor(scrollTop / ROW_PX);
    const inView = Array.from({ length: Math.ceil(clientHeight / ROW_PX) + 1 }, (_, i) => first + i);
    const focusedKey = sheet.contains(document.activeElement) ? document.activeElement.dataset.key : null;
    const focused = focusedKey === null ? -1 : this.#shown.findIndex(({ key }) => key === focusedKey);
    const wanted = new Set([...inView, ...(focused < 0 ? [] : [focused - 1, focused, focused + 1])]);
    const places = [...wanted].filter((place) => this.#shown[place]).sort((a, b) => a - b);
    sheet.style.height = `${this.#shown.length * ROW_PX}px`;
    const rows = places.map((place) => this.#row(this.#shown[place], place));
    show(sheet, rows.length ? rows : [html("div", { class: "empty" }, this.#whyEmpty())]);
    sheet.children[places.indexOf(focused)]?.focus({ preventScroll: true });
  }

  #whyEmpty() {
    const { state, trouble } = this.#jobs.source;
    if (state !== "current") return trouble ? `The jobs cannot be read: ${trouble}` : "Reading the jobs…";
    return this.#jobs.all.length ? "No job matches." : "No jobs yet: place one with overfly order.";
  }

  #row(job, place) {
    const [latencyS, setback] = [latencyOf(job, clock.now()), this.#jobs.setbackOf(job)];
    const tone = isLate(job) ? "bad" : latencyS > this.#targetS ? "warn" : hasEnded(job) ? "good" : "busy";
    return html("a", { class: "job", href: jobHref(job.key), "data-key": job.key, style: { top: `${place * ROW_PX}px` } },
      html("span", { class: "key" }, html("span", { title: job.key }, job.key),
        job.priority === "urgent" && html("em", { class: "busy" }, "urgent"),
        setback && html("em", { class: "warn", title: setback }, "set back")),
      html("span", { class: STATUS_TONE[job.status] ?? "busy" }, (job.status === "delivered" && job.removed) || [job.status, isLate(job) && " late"]),
      html("span", { class: "dim" }, moment(job.start_s, timeOfDay)),
      latencyS === Infinity
        ? html("span", { class: "dim" }, job.reason)
        : html("span", { class: "wait" },
            bar(latencyS / (BAR_TARGETS * this.#targetS), tone),
            html("span", { class: hasEnded(job) ? "" : "dim" }, hasEnded(job) ? "" : "≈ ", span(latencyS))));
  }
}
