// Signs in, and then keeps the page in step with the site that served it.

import { enter, get, repeat } from "./api.js";
import { $, called, figure, html, show, titles } from "./dom.js";
import { Globe } from "./globe.js";
import { drawIncidents } from "./incidents.js";
import { JobList } from "./job-list.js";
import { Jobs, hasEnded, isLate, percentile, latencyOf } from "./jobs.js";
import { drawLoad, drawOutages, drawPerformance } from "./panels.js";
import { Sky } from "./sky.js";
import { JobPage } from "./job-page.js";
import { clock, count, dateOf, moment, span } from "./time.js";
import { drawLatencies } from "./latency-plot.js";

const TARGET_MINUTES = 110;
const STALE_WALL_S = 4;
const FRAME_MS = 30;

const fleet = await signIn();
for (const [name, title] of Object.entries(fleet.titles)) titles.set(name, title);
const retired = new Set(fleet.retired);
const inService = (names) => count(names.filter((name) => !retired.has(name)).length);
const rosterOf = (some) => JSON.stringify([some.satellites.length, some.stations.length, some.retired]);
const seesAll = fleet.role !== "analyst";
const [jobs, list, jobPage] = [new Jobs(), new JobList(), new JobPage(fleet)];
const targetS = () => 60 * (Number($("#target").value) > 0 ? Number($("#target").value) : TARGET_MINUTES);
let pause = null;
let orbits = { decayed: new Set(), unreached: [], doubts: [] };
let overview = null;
let overviewMs = 0;

async function signIn() {
  for (let token; ; ) {
    try {
      if (token) await enter(token);
      if (sessionStorage.token) return await get("fleet");
    } catch (error) {
      const unknown = token ? "This fleet has no such token." : "The fleet has restarted, or the token has been revoked. Sign in again.";
      $("#refusal").textContent = error.status === 401 ? unknown : error.message;
    }
    $("#sign-in").hidden = false;
    await new Promise((entered) => ($("#sign-in").onsubmit = (event) => entered(event.preventDefault())));
    token = $("#sign-in input").value.trim();
    $("#sign-in").reset();
  }
}

function route() {
  const key = new URLSearchParams(location.hash.slice(1)).get("job");
  [$("#home").hidden, $("#job").hidden] = [key !== null, key === null];
  jobPage.open(key);
  jobPage.refresh(targetS()).catch(console.warn);
  drawJobs();
}

function drawHeader() {
  $("#clock").textContent = `${dateOf(clock.now()).toISOString().slice(0, 19).replace("T", " ")} UTC · ${clock.speed}×`;
  const overviewAge = (performance.now() - overviewMs) / 1000;
  const [tone, words] =
    clock.sinceAnswerS() > STALE_WALL_S ? ["bad", `no answer from ${fleet.site} for ${span(clock.sinceAnswerS())}`]
    : seesAll && !overview ? ["warn", "waiting for the leader"]
    : seesAll && overviewAge > STALE_WALL_S ? ["warn", `no leader heard for ${span(overviewAge)}`]
    : pause ? ["warn", "admission is paused"]
    : ["good", "● live"];
  Object.assign($("#age"), { hidden: false, className: `pill ${tone}`, textContent: words });
}

function drawWarnings() {
  const paused = pause ? [`new jobs are refused: ${pause.reason} · paused by ${pause.by} at ${moment(pause.since_s)}`] : [];
  show($("#warnings"), [...paused, ...orbits.doubts].map((words) => html("p", {}, words)));
}

function drawJobs() {
  if ($("#home").hidden) return;
  jobs.settle();
  list.draw(jobs.all, targetS());
  drawLatencies($("#latencies"), jobs, targetS());
  show($("#figures"), [...jobFigures(), ...(overview ? fleetFigures() : [])]);
}

function jobFigures() {
  const { all, latencies } = jobs;
  const number = (admits) => count(all.filter(admits).length);
  const p95S = percentile(latencies, 0.95);
  const nowS = clock.now();
  const expected = Float64Array.from(all.filter((job) => !hasEnded(job)), (job) => latencyOf(job, nowS)).sort();
  return [
    latencies.length
      ? figure("p95 latency", span(p95S), `target ${span(targetS())} · median ${span(percentile(latencies, 0.5))}`, p95S > targetS() ? "warn" : "good")
      : figure("p95 latency", "–", `target ${span(targetS())}`),
    figure("Under way", count(expected.length),
      `${number((job) => !hasEnded(job) && job.setback)} set back${expected.length ? ` · p95 expected ${span(percentile(expected, 0.95))}` : ""}`),
    figure(jobs.areCut ? `Delivered, of the newest ${count(all.length)}` : "Delivered",
      number((job) => job.status === "delivered"), `${number(isLate)} late · ${number((job) => job.status === "failed")} failed`),
  ];
}

function fleetFigures() {
  const { down, suspected, outages, heard_s, at_s } = overview;
  const heard = heard_s.slice(0, fleet.satellites.length).filter((timeS, i) => timeS !== null && !retired.has(fleet.satellites[i]));
  const ages = Float64Array.from(heard, (timeS) => at_s - timeS).sort();
  const { decayed, unreached } = orbits;
  const lost = [...new Set([...Object.keys(down).sort(), ...decayed, ...unreached])];
  const notes = [
    decayed.size && `${decayed.size} decayed`,
    unreached.length && `${unreached.length} out of reach`,
    suspected.length && `${suspected.length} suspected`,
    outages.length && `${outages.length} planned`,
    lost.map(called).join(", "),
  ];
  return [
    figure("Nodes down", lost.length, notes.filter(Boolean).join(" · ") || "none suspected", lost.length ? "bad" : ""),
    figure("Telemetry age", ages.length ? span(percentile(ages, 0.5)) : "–", `median of the ${ages.length} heard, of ${inService(fleet.satellites)} satellites`),
  ];
}

function watchFleet() {
  const sky = new Sky(fleet);
  const globe = new Globe(fleet, sky);
  let drawnMs = 0;
  requestAnimationFrame(function frame(timeMs) {
    requestAnimationFrame(frame);
    if (timeMs - drawnMs < FRAME_MS) return;
    drawnMs = timeMs;
    globe.draw(overview, orbits.decayed);
  });
  repeat(2, async () => drawIncidents(await get("incidents")));
  repeat(1, async () => {
    ({ pause } = await get("admission"));
    drawWarnings();
  });
  repeat(5, async () => {
    const { out_of_orbit, out_of_reach, doubts } = await get("fleet/doubts");
    orbits = { decayed: new Set(out_of_orbit), unreached: out_of_reach, doubts };
    drawWarnings();
  });
  repeat(0.5, () => sky.fetch(clock.now()));
  repeat(1, async () => {
    [overview, overviewMs] = [await get("fleet/overview"), performance.now()];
    $("#sites").textContent = `served by ${fleet.site} · led by ${overview.leader}`;
    for (const draw of [drawLoad, drawOutages, drawPerformance]) draw(overview);
  });
}

clock.epochMs = Date.parse(fleet.epoch);
clock.set(fleet.clock);
$("#sign-in").hidden = true;
$("#fleet").textContent = `${fleet.name} · ${inService(fleet.satellites)} satellites · ${inService(fleet.stations.map(({ name }) => name))} stations`;
$("#home").classList.toggle("analyst", !seesAll);
$("#target").value = localStorage.targetMinutes ?? TARGET_MINUTES;
$("#target").oninput = () => {
  localStorage.targetMinutes = targetS() / 60;
  drawJobs();
};
onhashchange = route;
route();
jobs.follow();
if (seesAll) watchFleet();
setInterval(drawHeader, 200);
// Nodes are numbered by the roster, so the page begins again when one has joined or retired.
repeat(5, async () => rosterOf(await get("fleet")) === rosterOf(fleet) || location.reload());
repeat(1, async () => clock.set(await get("fleet/clock")));
repeat(1, async () => drawJobs());
repeat(1, () => jobPage.refresh(targetS()));
