// What is drawn from the leader's overview: the fullest resources, planned outages and the failure log.

import { $, bar, html, jobHref, show } from "./dom.js";
import { minuteOfDay, moment, span, timeOfDay } from "./time.js";

const OUTAGES_SHOWN = 5;
/** One node that is down causes dozens of these, which would bury the line that names it. */
const FREQUENT = ["missed_contact", "detour"];
const KINDS = {
  missed_contact: ["Missed contact", "dim"],
  detour: ["Data detoured", "warn"],
  step_dropped: ["Step dropped", "warn"],
  restarted: ["Restarted", "busy"],
  node_down: ["Node down", "bad"],
  station_silent: ["Station unreachable", "bad"],
  plan_broken: ["Plan broken", "warn"],
  copy_lost: ["Second copy lost", "warn"],
  plug_in_failed: ["Plug-in failed", "bad"],
  product_out_of_reach: ["Product out of reach", "warn"],
  product_lost: ["Product lost", "bad"],
  damaged: ["Disk damaged", "bad"],
  archive_lost: ["Archive lost", "bad"],
  plan_slipped: ["Plan slipped", "dim"],
  admission_held_up: ["Admission held up", "dim"],
  delivery_held_up: ["Delivery held up", "warn"],
};

const orElse = (items, words) => (items.length ? items : [html("li", { class: "empty" }, words)]);

function gauge(name, timeS, share, title) {
  return html("li", { title },
    html("span", {}, name, html("small", {}, minuteOfDay(timeS))),
    html("span", {}, `${Math.round(100 * share)}%`),
    bar(share, share > 0.9 ? "warn" : "busy"));
}

export function drawLoad({ load, at_s }) {
  $("#load-span").textContent =
    `as reserved for the next ${Math.round((load.until_s - at_s) / 60)} min · processors ${Math.round(100 * load.processors)}%`;
  for (const kind of ["links", "passes"]) {
    const gauges = load[kind].map((c) =>
      gauge(`${c.sender} → ${c.receiver}`, c.start_s, c.share, `${span(c.end_s - c.start_s)} at ${Math.round(c.mbps)} Mbit/s`));
    show($(`#${kind}`), orElse(gauges, "Nothing is reserved."));
  }
  const gauges = load.stores.map((store) => gauge(store.satellite, store.at_s, store.share, "At its peak"));
  show($("#stores"), orElse(gauges, "Nothing is reserved."));
}

export function drawOutages({ outages }) {
  const soonest = outages.toSorted((a, b) => a.from_s - b.from_s).slice(0, OUTAGES_SHOWN);
  const lines = soonest.map((o) => html("li", {}, `${o.node} out ${moment(o.from_s)} to ${moment(o.from_s + o.for_s)}`));
  if (outages.length > lines.length) lines.push(html("li", {}, `and ${outages.length - lines.length} more`));
  show($("#planned"), lines);
}

export function drawFailures({ failures, since_s }) {
  $("#log-span").textContent = `the latest of this leader's term, since ${moment(since_s)}`;
  const wanted = failures.filter(({ kind }) => !FREQUENT.includes(kind) || $("#all-contacts").checked);
  const rows = wanted.reverse().sort((a, b) => b.noticed_s - a.noticed_s).map(({ kind, about, jobs, witness, noticed_s, heard_s }) => {
    const [words, tone] = KINDS[kind] ?? [kind, "warn"];
    return html("li", { class: "failure" },
      html("span", { class: "dim" }, moment(noticed_s, timeOfDay)),
      html("span", { class: tone }, words),
      html("span", { title: about.join(", ") }, about.join(", ")),
      html("span", { class: "dim" }, witness, heard_s - noticed_s >= 1 && `, heard ${span(heard_s - noticed_s)} later`),
      html("span", {}, jobs.map((key) => html("a", { href: jobHref(key) }, key))));
  });
  show($("#failures ol"), orElse(rows, "Nothing has been reported."));
}
