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

export function drawStatus({ now_s, leader, hosts, sites, use, binds, refusals, unread_sites }) {
  fill("#hosts", hosts.map((host) =>
    row(host.name, cell(host.release ?? "?"), cell(count(host.nodes.length)),
      html("td", { class: host.down?.length ? "bad" : "dim", title: host.down?.map(called).join(", ") ?? "" }, host.down?.length ?? "?"),
      lastWord(host, now_s))));
  fill("#readiness", sites.map(({ name, host, not_ready }) =>
    row(name === leader ? `${name} ★` : name, cell(host), not_ready ? cell(`not ready: ${not_ready}`, "warn") : cell("ready", "good"))));
  const gauge = (share) => [cell(percent(share)), cell(bar(share, share >= FULL_SHARE ? "warn" : "busy"), "gauge")];
  const uses = Object.entries(use).map(([kind, { mean, busiest, bound }]) =>
    row(kind, ...gauge(mean), ...gauge(busiest), cell(percent(bound), kind === binds ? "warn" : "dim")));
  fill("#use", uses, "Nothing has been measured yet.");
  $("#use small").textContent = binds ? `the ${binds} bind` : uses.length ? "nothing binds" : "";
  fill("#refusals", refusals.map(({ cause, count: jobs, last_s, reason }) =>
    row(cause.replaceAll("_", " "), cell(count(jobs)), cell(moment(last_s), "dim"), cell(reason, "dim"))), "No job was refused.");
  $("#refusals small").textContent = unread_sites.length ? `without those of ${unread_sites.join(", ")}, from which no answer came` : "";
}

export class AdmissionPanel {
  #mayChange;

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
      } catch ({ message }) {
        alert.textContent = `That may not have been done: ${message}`;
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
    $("#admission > p").textContent =
      pause ? `Paused by ${pause.by} at ${moment(pause.since_s)}: ${pause.reason}`
      : full ? `No job is admitted until the disk of ${full.join(", ")} has room again.`
      : "The fleet admits jobs. Jobs under way go on during a pause.";
    $("#pause").hidden = !this.#mayChange || Boolean(pause);
    $("#resume").hidden = !this.#mayChange || !pause;
  }
}
