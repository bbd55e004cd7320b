// A dot for each job, grey while its wait is only expected, with lines at the target and the 95th percentile.

import { blank, colour } from "./dom.js";
import { hasEnded, percentile, waitOf } from "./jobs.js";
import { clock, minuteOfDay, span, ticks } from "./time.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [48, 96, 6, 18];
const LABEL_PX = 13;

export function drawWaits(canvas, jobs, targetS) {
  const { pen, width, height } = blank(canvas);
  const nowS = clock.now();
  // One job for next week would squeeze all others into a corner.
  const shown = jobs.all.filter((job) => job.status === "delivered" || (!hasEnded(job) && job.start_s <= nowS));
  pen.textBaseline = "middle";
  pen.fillStyle = colour("dim");
  if (!shown.length) {
    pen.textAlign = "center";
    return pen.fillText("No job has started yet.", width / 2, height / 2);
  }
  const fromS = shown.reduce((least, job) => Math.min(least, job.start_s), Infinity);
  const toS = shown.reduce((most, job) => Math.max(most, job.start_s), fromS + 600);
  const p95S = percentile(jobs.waits, 0.95);
  const topS = 1.3 * Math.max(targetS, Number.isFinite(p95S) ? p95S : 0);
  const x = (timeS) => LEFT + 4 + ((width - LEFT - RIGHT - 8) * (timeS - fromS)) / (toS - fromS);
  const y = (waitS) => TOP + (height - TOP - BOTTOM) * (1 - Math.min(1, waitS / topS));

  function rule(waitS, tone, dashes = []) {
    pen.strokeStyle = colour(tone);
    pen.setLineDash(dashes);
    pen.beginPath();
    pen.moveTo(LEFT, Math.round(y(waitS)) + 0.5);
    pen.lineTo(width - RIGHT, Math.round(y(waitS)) + 0.5);
    pen.stroke();
  }

  pen.textAlign = "right";
  for (const waitS of ticks(0, topS, 5)) {
    rule(waitS, "edge");
    pen.fillText(`${waitS / 60} min`, LEFT - 6, y(waitS));
  }
  pen.textAlign = "center";
  for (const timeS of ticks(fromS, toS, width / 90)) pen.fillText(minuteOfDay(timeS), x(timeS), height - 6);

  const size = shown.length > 1500 ? 2 : 3;
  pen.globalAlpha = shown.length > 1500 ? 0.5 : 0.85;
  const toneOf = (job) => (waitOf(job, nowS) > targetS ? "warn" : hasEnded(job) ? "good" : "dim");
  for (const [tone, alike] of Map.groupBy(shown, toneOf)) {
    pen.fillStyle = colour(tone);
    for (const job of alike) pen.fillRect(x(job.start_s) - size / 2, y(waitOf(job, nowS)) - size / 2, size, size);
  }
  pen.globalAlpha = 1;

  pen.textAlign = "left";
  const apart = (Math.max(0, LABEL_PX - Math.abs(y(targetS) - y(p95S ?? 0))) / 2) * (p95S > targetS ? 1 : -1);
  for (const [name, waitS, tone, dashes, shift] of [
    ["target", targetS, "warn", [4, 4], apart],
    ["p95", p95S, "text", [], -apart],
  ]) {
    if (waitS === undefined) continue;
    rule(waitS, tone, dashes);
    pen.fillStyle = colour(tone);
    pen.fillText(`${name} ${span(waitS)}`, width - RIGHT + 8, y(waitS) + shift);
  }
}
