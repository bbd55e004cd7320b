// The mission clock, as this page follows it, and times in words.

const COAST_WALL_S = 3;

export const clock = {
  epochMs: 0,
  speed: 0,
  toldS: 0,
  toldMs: 0,
  set({ now_s, speed }) {
    Object.assign(this, { toldS: now_s, speed, toldMs: performance.now() });
  },
  /** Wall seconds since the site last told the time. */
  sinceAnswerS() {
    return (performance.now() - this.toldMs) / 1000;
  },
  get isKnown() {
    return this.toldMs > 0 && this.sinceAnswerS() < COAST_WALL_S;
  },
  /** It stops if the site does, so that a dead page does not look alive. */
  now() {
    return this.toldS + this.speed * Math.min(this.sinceAnswerS(), COAST_WALL_S);
  },
};

export const dateOf = (timeS) => new Date(clock.epochMs + 1000 * timeS);
export const timeOfDay = (timeS) => dateOf(timeS).toISOString().slice(11, 19);
export const minuteOfDay = (timeS) => timeOfDay(timeS).slice(0, 5);
const dayOf = (timeS) => Math.floor(dateOf(timeS) / 86400000);
const yearOf = (timeS) => dateOf(timeS).getUTCFullYear();
const dateInWords = (timeS) =>
  dateOf(timeS).toLocaleDateString("en", {
    year: yearOf(timeS) === yearOf(clock.now()) ? undefined : "numeric", month: "short", day: "numeric", timeZone: "UTC",
  });
/** With its year, unless that is this one. */
export const dated = (timeS) => `${dateInWords(timeS)} ${minuteOfDay(timeS)}`;
/** With its date unless that is today's, since at speed 120 a day lasts twelve minutes. */
export const moment = (timeS, today = minuteOfDay) => (dayOf(timeS) === dayOf(clock.now()) ? today(timeS) : dated(timeS));
export const count = (number) => number.toLocaleString("en");

export function span(seconds) {
  if (seconds === Infinity) return "∞";
  if (seconds < 100) return `${Math.round(Math.max(0, seconds))} s`;
  if (seconds < 14400) return `${(seconds / 60).toFixed(seconds < 6000 ? 1 : 0)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

/** Round times between two, at most so many. */
export function ticks(fromS, toS, most) {
  const least = (toS - fromS) / most;
  const step = [60, 120, 300, 600, 900, 1800, 3600, 7200, 14400, 21600, 43200].find((s) => s >= least)
    ?? 86400 * Math.ceil(least / 86400);
  const first = Math.ceil(fromS / step);
  return Array.from({ length: Math.floor(toS / step) - first + 1 }, (_, i) => (first + i) * step);
}
