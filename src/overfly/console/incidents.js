// The leader's incidents, one for each fault. A row unfolds to its evidence and the jobs that it set back.

import { $, called, html, inFull, jobHref, show } from "./dom.js";
import { count, moment, span, timeOfDay } from "./time.js";

const TONES = { lost_contact: "dim", unexplained: "warn", product_out_of_reach: "warn" };
const unfolded = new Set();

const inWords = (kind) => kind[0].toUpperCase() + kind.slice(1).replaceAll("_", " ");

function outcome({ kind, about, host, state, since_s, until_s }, nowS, withoutContacts) {
  if (kind !== "outage" && !host) return [inWords(kind), TONES[kind] ?? "bad"];
  if (state === "open" && !host && withoutContacts.includes(about[0])) return [`No contacts for ${span(nowS - since_s)}`, "warn"];
  if (state === "open") return [`Down for ${span(nowS - since_s)}`, "bad"];
  return [`${state === "restarted" ? "Restarted" : "Back"} after ${span(until_s - since_s)}`, "busy"];
}

const evidenceLine = ({ kind, about, witness, noticed_s, heard_s }) =>
  html("li", { title: about.map(inFull).join(", ") }, `${moment(noticed_s, timeOfDay)} · ${inWords(kind)} · noticed by ${called(witness)}`,
    heard_s - noticed_s >= 1 && `, heard ${span(heard_s - noticed_s)} later`);

function row(incident, nowS, withoutContacts) {
  const { id, about, host, since_s, failures, evidence, jobs, job_count } = incident;
  const [words, tone] = outcome(incident, nowS, withoutContacts);
  const total = Object.values(failures).reduce((sum, each) => sum + each, 0);
  const ontoggle = ({ target }) => unfolded[target.open ? "add" : "delete"](id);
  return html("li", {},
    html("details", { ontoggle, ...(unfolded.has(id) && { open: "" }) },
      html("summary", { class: "incident" },
        html("span", { class: "dim" }, moment(since_s, timeOfDay)),
        html("span", { title: about.map(inFull).join(", ") }, host ? `host ${host} (${count(about.length)} nodes)` : about.map(called).join(", ")),
        html("span", { class: tone }, words),
        html("span", { class: "dim" }, count(total)),
        html("span", {}, job_count > 0 && count(job_count))),
      html("p", {}, jobs.map((key) => html("a", { href: jobHref(key) }, key)),
        job_count > jobs.length && `and ${count(job_count - jobs.length)} more`),
      html("ul", { class: "dim" }, evidence.map(evidenceLine),
        total > evidence.length && html("li", {}, `and ${count(total - evidence.length)} more like these`))));
}

/** The stations `withoutContacts` are up, so their outages are only of their passes. */
export function drawIncidents({ incidents, now_s, since_s }, withoutContacts) {
  $("#incidents-span").textContent = `the latest of this leader's term, since ${moment(since_s)}`;
  const rows = incidents.map((incident) => row(incident, now_s, withoutContacts));
  show($("#incidents > ol"), rows.length ? rows : [html("li", { class: "empty" }, "No node has failed, and no job was set back.")]);
}
