// A dot for each job, grey while its latency is only expected, with lines at the target and the 95th percentile.

import { blank, colour } from "./dom.js";
import { hasEnded, percentile, latencyOf } from "./jobs.js";
import { clock, minuteOfDay, span, ticks } from "./time.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [54, 96, 6, 18];
const LABEL_PX = 13;

export function drawLatencies(canvas, jobs, targetS) {
  const { context, width, height } = blank(canvas);
  const nowS = clock.now();
  // One job for next week would squeeze all others into a corner.
  const shown = jobs.all.filter((job) => job.status === "delivered" || (!hasEnded(job) && job.start_s <= nowS));
  context.textBaseline = "middle";
  context.fillStyle = colour("dim");
  if (!shown.length) {
    context.textAlign = "center";
    return context.fillText(jobs.source.isCurrent ? "No job has started yet." : "The latencies are not known.", width / 2, height / 2);
  }
  const fromS = shown.reduce((least, job) => Math.min(least, job.start_s), Infinity);
  const toS = shown.reduce((most, job) => Math.max(most, job.start_s), fromS + 600);
  const p95S = percentile(jobs.latencies, 0.95);
  const topS = 1.3 * Math.max(targetS, Number.isFinite(p95S) ? p95S : 0);
  const x = (timeS) => LEFT + 4 + ((width - LEFT - RIGHT - 8) * (timeS - fromS)) / (toS - fromS);
  const y = (latencyS) => TOP + (height - TOP - BOTTOM) * (1 - Math.min(1, latencyS / topS));

  function rule(latencyS, tone, dashes = []) {
    context.strokeStyle = colour(tone);
    context.setLineDash(dashes);
    context.beginPath();
    context.moveTo(LEFT, Math.round(y(latencyS)) + 0.5);
    context.lineTo(width - RIGHT, Math.round(y(latencyS)) + 0.5);
    context.stroke();
  }

  context.textAlign = "right";
  for (const latencyS of ticks(0, topS, 5)) {
    rule(latencyS, "edge");
    context.fillText(`${latencyS / 60} min`, LEFT - 6, y(latencyS));
  }
  context.textAlign = "center";
  for (const timeS of ticks(fromS, toS, width / 90)) context.fillText(minuteOfDay(timeS), x(timeS), height - 6);

  const size = shown.length > 1500 ? 2 : 3;
  context.globalAlpha = shown.length > 1500 ? 0.5 : 0.85;
  const toneOf = (job) => (latencyOf(job, nowS) > targetS ? "warn" : hasEnded(job) ? "good" : "dim");
  for (const [tone, alike] of Map.groupBy(shown, toneOf)) {
    context.fillStyle = colour(tone);
    for (const job of alike) context.fillRect(x(job.start_s) - size / 2, y(latencyOf(job, nowS)) - size / 2, size, size);
  }
  context.globalAlpha = 1;

  context.textAlign = "left";
  const apart = (Math.max(0, LABEL_PX - Math.abs(y(targetS) - y(p95S ?? 0))) / 2) * (p95S > targetS ? 1 : -1);
  for (const [name, latencyS, tone, dashes, shift] of [
    ["target", targetS, "warn", [4, 4], apart],
    ["p95", p95S, "text", [], -apart],
  ]) {
    if (latencyS === undefined) continue;
    rule(latencyS, tone, dashes);
    context.fillStyle = colour(tone);
    context.fillText(`${name} ${span(latencyS)}`, width - RIGHT + 8, y(latencyS) + shift);
  }
}
