// A job across the fleet: a lane for each node that has a part in it, and the routes between them.
// An outline is what was planned. It is filled where the node has reported the step, at the time it reported.

import { clip } from "./dag.js";
import { called, svg } from "./dom.js";
import { hasEnded } from "./jobs.js";
import { minuteOfDay, moment, span, ticks, timeOfDay } from "./time.js";

const [LEFT, RIGHT, TOP, BOTTOM, LANE, SLOT] = [100, 24, 48, 22, 40, 18];
const CAMERA_PX = 7;
/** With more, relays get no lane. */
const MAX_LANES = 12;
const LETTER_PX = 6;

/** In the order in which they first have something to do, and stations last. */
function lanesOf(tasks, transfers, stations) {
  const ordered = (legsOf) => {
    const visits = [
      ...tasks.map((task) => [task.start_s, task.node]),
      ...transfers.flatMap(({ source, route }) => [[route[0].start_s, source], ...legsOf(route).map((leg) => [leg.end_s, leg.to])]),
    ];
    const nodes = new Set(visits.sort(([a], [b]) => a - b).map(([, node]) => node));
    return [...nodes].sort((a, b) => stations.has(a) - stations.has(b));
  };
  const all = ordered((route) => route);
  return all.length <= MAX_LANES ? all : ordered((route) => route.slice(-1));
}

/** Count a plan or an attempt from the job's first, whose number is 1 only until a restore or an accepted loss. */
export const ordinal = (number, revisions) => 1 + number - revisions[0].revision;

export function drawTimeline({ record, tasks, transfers, revisions }, stations, nowS, width) {
  const working = new Set(tasks.map((task) => task.node));
  const lanes = lanesOf(tasks, transfers, stations);
  const fromS = Math.min(record.start_s, ...tasks.map((task) => task.start_s));
  const toS = Math.max(fromS + 60, record.expected_s, revisions[0].expected_s, record.ended_s ?? nowS);
  const x = (timeS) => LEFT + ((width - LEFT - RIGHT) * (timeS - fromS)) / (toS - fromS);
  const y = (node) => TOP + (lanes.indexOf(node) + 0.5) * LANE;
  const foot = TOP + lanes.length * LANE;

  const frame = [
    ...lanes.flatMap((node, i) => [
      i % 2 === 0 && svg("rect", { class: "lane", y: y(node) - LANE / 2, width, height: LANE, rx: 4 }),
      svg("text", { x: 8, y: y(node) + 4, class: stations.has(node) ? "label good" : working.has(node) ? "" : "dim" }, clip(called(node), 14)),
    ]),
    ...ticks(fromS, toS, width / 90).flatMap((timeS) => [
      svg("line", { class: "rule", x1: x(timeS), x2: x(timeS), y1: TOP, y2: foot }),
      svg("text", { class: "dim", x: x(timeS), y: foot + 15, "text-anchor": "middle" }, minuteOfDay(timeS)),
    ]),
  ];

  const routes = transfers.map(({ step, size_mb, source, route }) => {
    const [right, to] = [x(route.at(-1).end_s), route.at(-1).to];
    let d = `M${x(route[0].start_s)} ${y(source)}`;
    route.forEach((leg, i) => {
      if (i > 0 && lanes.includes(route[i - 1].to)) d += `H${x(leg.start_s)}`;
      if (lanes.includes(leg.to)) d += `L${x(leg.end_s)} ${y(leg.to)}`;
    });
    return svg("g", { class: stations.has(to) ? "good" : "busy" },
      svg("title", {}, `${Math.round(size_mb)} MB of ${step}: ${[source, ...route.map((leg) => leg.to)].map(called).join(" → ")}`),
      svg("path", { class: "hop", d }),
      svg("circle", { class: "done", cx: right, cy: y(to), r: 2.5 }));
  });

  const slots = tasks.map(({ step, attempt, op, node, start_s, end_s, reported_end_s: realS, reported_start_s: begunS, turn_deg, battery_wh, shared_aim }) => {
    // The camera works while the processor does, so it has a strip of its own.
    const [top, height] = op === "capture" ? [-SLOT / 2 - CAMERA_PX - 2, CAMERA_PX] : [-SLOT / 2, SLOT];
    const box = { y: y(node) + top, height, width: Math.max(4, x(end_s) - x(start_s)), rx: 2 };
    const isDone = realS !== null && realS <= nowS;
    const left = x(isDone ? (begunS ?? start_s + realS - end_s) : start_s);
    const report = isDone ? `reported ended at ${moment(realS, timeOfDay)}` : "not reported ended";
    const flight = [shared_aim && `; in a shared exposure aimed at ${shared_aim.join(", ")}`, turn_deg !== null && `; after a turn of ${Math.round(turn_deg)}°`, battery_wh !== null && `; leaves at least ${Math.round(battery_wh)} Wh`];
    return svg("g", { class: op === "capture" ? "capture" : "compute" },
      svg("title", {}, `${step}, attempt ${ordinal(attempt, revisions)}: planned from ${moment(start_s, timeOfDay)} for ${span(end_s - start_s)}; ${report}`, flight),
      svg("rect", { ...box, class: "slot", x: x(start_s) }),
      isDone && svg("rect", { ...box, class: "done", x: left + 1, width: Math.max(4, x(realS) - left) - 2, y: box.y + 1.5, height: height - 3, rx: 1 }),
      height === SLOT && box.width > LETTER_PX * step.length + 6 && svg("text", { class: isDone ? "on" : "label", x: left + 4, y: y(node) + 4 }, step));
  });

  // Repairs come close together, so only the last of a crowd is named.
  const repairs = revisions.slice(1).map(({ at_s, revision }, i, all) => {
    const words = `plan ${ordinal(revision, revisions)}`;
    const isCrowded = i + 1 < all.length && x(all[i + 1].at_s) - x(at_s) < LETTER_PX * (words.length + 2);
    return [at_s, isCrowded ? "" : words, "warn", 2];
  });
  const moments = [
    [revisions[0].expected_s, "first expected", "dim", 0],
    ...repairs,
    hasEnded(record) ? [record.ended_s, record.status, record.status === "delivered" ? "good" : "bad", 1] : [nowS, "now", "busy", 1],
  ].filter(([timeS]) => timeS >= fromS).map(([timeS, words, tone, tier]) => svg("g", { class: tone },
    svg("line", { class: "moment", x1: x(timeS), x2: x(timeS), y1: 4 + 14 * tier, y2: foot }),
    svg("text", { class: "label", x: x(timeS) - 5, y: 12 + 14 * tier, "text-anchor": "end" }, words)));

  return svg("svg", { id: "timeline", width, height: foot + BOTTOM }, frame, routes, slots, moments);
}
