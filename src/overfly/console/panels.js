// What is drawn from the leader's overview: the fullest resources, the planned outages and the observed figures.

import { $, bar, called, html, inFull, show } from "./dom.js";
import { count, minuteOfDay, moment, span } from "./time.js";

const OUTAGES_SHOWN = 5;
const BATTERIES_SHOWN = 6;

const orElse = (items, words) => (items.length ? items : [html("li", { class: "empty" }, words)]);

function gauge(name, timeS, share, title) {
  return html("li", { title },
    html("span", {}, name, html("small", {}, minuteOfDay(timeS))),
    html("span", {}, share > 1 ? "overbooked" : `${Math.round(100 * share)}%`),
    bar(share, share > 0.9 ? "warn" : "busy"));
}

export function drawLoad({ load, at_s, batteries }) {
  $("#load-span").textContent =
    `as reserved for the next ${Math.round((load.until_s - at_s) / 60)} min · processors ${Math.round(100 * load.processors)}%`;
  for (const kind of ["links", "passes"]) {
    const gauges = load[kind].map((c) =>
      gauge(`${called(c.sender)} → ${called(c.receiver)}`, c.start_s, c.share, `${span(c.end_s - c.start_s)} at ${Math.round(c.mbps)} Mbit/s`));
    show($(`#${kind}`), orElse(gauges, "Nothing is reserved at working nodes."));
  }
  const gauges = load.stores.map((store) => gauge(called(store.satellite), store.at_s, store.share, `At its peak, ${Math.round(100 * store.share)}% of what plans may reserve`));
  show($("#stores"), orElse(gauges, "Nothing is reserved at working nodes."));
  $("#batteries").parentElement.hidden = !batteries.length;
  show($("#batteries"), batteries.slice(0, BATTERIES_SHOWN).map(({ satellite, charge_wh, share }) =>
    html("li", { title: `${inFull(satellite)} has at least ${Math.round(100 * share)}% left of its energy above the reserve` },
      html("span", {}, called(satellite)),
      html("span", {}, `${Math.round(charge_wh)} Wh`),
      bar(share, share < 0.1 ? "warn" : "good"))));
}

export function drawPerformance({ performance }) {
  const rounded = (value) => Number(value.toPrecision(3));
  show($("#performance ul"), performance.map(({ key, declared, observed, spread, samples, has_drifted }) =>
    html("li", { title: `${count(samples)} measurements`, class: has_drifted ? "warn" : "" },
      html("small", {}, key),
      `${rounded(declared)} → `,
      samples ? `${rounded(observed)} ± ${Math.round(100 * spread)}%` : "not seen yet",
      has_drifted && " · drifted")));
}

export function drawOutages({ outages }) {
  const soonest = outages.toSorted((a, b) => a.from_s - b.from_s).slice(0, OUTAGES_SHOWN);
  const lines = soonest.map((o) => html("li", {}, `${called(o.node)} out ${moment(o.from_s)} to ${moment(o.from_s + o.for_s)}`));
  if (outages.length > lines.length) lines.push(html("li", {}, `and ${outages.length - lines.length} more`));
  show($("#planned"), lines);
}
