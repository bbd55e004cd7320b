// The fleet's status: hosts, control sites, the use of resources and refusals. An operator pauses admission here.

import { change } from "./api.js";
import { $, bar, called, html, show } from "./dom.js";
import { count, moment, span } from "./time.js";

const FULL_SHARE = 0.8;

const cell = (content, tone = "") => html("td", { class: tone }, content);
const row = (name, ...cells) => html("tr", {}, html("th", { scope: "row" }, name), cells);
const percent = (share) => `${Math.round(100 * share)}%`;
const fill = (panel, rows, otherwise) =>
  show($(`${panel} tbody`), rows.length ? rows : [html("tr", {}, html("td", { class: "empty", colspan: 6 }, otherwise))]);

function lastWord({ heard_s, is_silent }, nowS) {
  if (!is_silent) return heard_s === null ? cell("none yet", "dim") : cell("just now", "good");
  return cell(heard_s === null ? "never heard" : `silent for ${span(nowS - heard_s)}`, "bad");
}

/** What the refusals and the use lack, if anything. Each site has the figures of the time in which it led. */
export const lackOf = ({ unread_sites }) => (unread_sites.length ? `incomplete: no answer from ${unread_sites.join(", ")}` : "");

/** Of a site without `not_ready`, nothing is known. */
export function drawReadiness(sites, leader) {
  const readiness = (why) => (why === undefined ? cell("unknown", "dim") : why ? cell(`not ready: ${why}`, "warn") : cell("ready", "good"));
  fill("#readiness", sites.map(({ name, host, not_ready }) => row(name === leader ? `${name} ★` : name, cell(host), readiness(not_ready))));
}

export function drawStatus(status) {
  const [{ now_s, leader, hosts, sites, use, binds, refusals }, lack] = [status, lackOf(status)];
  fill("#hosts", hosts.map((host) =>
    row(host.name, cell(host.release ?? "?"), cell(count(host.nodes.length)),
      html("td", { class: host.down?.length ? "bad" : "dim", title: host.down?.map(called).join(", ") ?? "" }, host.down?.length ?? "?"),
      lastWord(host, now_s))));
  drawReadiness(sites, leader);
  const gauge = (share) => [cell(percent(share)), cell(bar(share, share >= FULL_SHARE ? "warn" : "busy"), "gauge")];
  const uses = Object.entries(use).map(([kind, { mean, busiest, bound }]) =>
    row(kind, ...gauge(mean), ...gauge(busiest), cell(percent(bound), kind === binds ? "warn" : "dim")));
  fill("#use", uses, lack ? "The sites that answer have measured nothing." : "Nothing has been measured yet.");
  const verdict = binds ? `the ${binds} bind` : uses.length > 0 && !lack && "nothing binds";
  $("#use small").textContent = [verdict, lack].filter(Boolean).join(" · ");
  fill("#refusals", refusals.map(({ cause, count: jobs, last_s, reason }) =>
    row(cause.replaceAll("_", " "), cell(count(jobs)), cell(moment(last_s), "dim"), cell(reason, "dim"))),
    lack ? "The sites that answer have refused no job." : "No job was refused.");
  $("#refusals small").textContent = lack;
  for (const note of [$("#use small"), $("#refusals small")]) note.className = lack && "warn";
}

export class AdmissionPanel {
  #mayChange;
  /** Whether the last change got no sure answer. The next reading shows what came of it. */
  #isDoubted = false;

  /** `onChange` gets the state of admission after a change. */
  constructor(mayChange, onChange) {
    this.#mayChange = mayChange;
    const set = async (method, body) => {
      const [alert, buttons] = [$("#admission [role=alert]"), document.querySelectorAll("#admission button")];
      alert.textContent = "";
      for (const button of buttons) button.disabled = true;
      try {
        onChange(await change(method, "admission", "/pause", body));
        $("#pause").reset();
      } catch ({ message, status }) {
        alert.textContent = `That may not have been done: ${message}`;
        this.#isDoubted = !(status < 500);
      }
      for (const button of buttons) button.disabled = false;
    };
    $("#pause").onsubmit = (event) => {
      event.preventDefault();
      set("PUT", { reason: $("#pause input").value });
    };
    $("#resume").onclick = () => set("DELETE");
  }

  draw({ pause, full_disks: full }) {
    if (this.#isDoubted) $("#admission [role=alert]").textContent = "";
    this.#isDoubted = false;
    $("#admission > p").textContent =
      pause ? `Paused by ${pause.by} at ${moment(pause.since_s)}: ${pause.reason}`
      : full ? `No job is admitted until the disk of ${full.join(", ")} has room again.`
      : "The fleet admits jobs. Jobs under way go on during a pause.";
    $("#pause").hidden = !this.#mayChange || Boolean(pause);
    $("#resume").hidden = !this.#mayChange || !pause;
  }
}
