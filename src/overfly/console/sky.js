// Where the satellites are, and which contacts are open. The site sends this ahead, an interval of time at once.

import { get } from "./api.js";

export class Sky {
  #intervals = new Map();

  constructor(fleet) {
    this.fleet = fleet;
  }

  /** Fetches this interval and the next, unless they are here already. */
  async fetch(nowS) {
    const current = Math.floor(nowS / this.fleet.interval_s);
    for (const number of this.#intervals.keys()) if (number < current - 1) this.#intervals.delete(number);
    for (const number of [current, current + 1]) {
      if (!this.#intervals.has(number)) this.#intervals.set(number, await get(`fleet/sky/${number}`));
    }
  }

  /** Earth-fixed positions in km, three numbers a satellite, and the open contacts. Null until they have come. */
  at(timeS) {
    const interval = this.#intervals.get(Math.floor(timeS / this.fleet.interval_s));
    if (!interval) return null;
    const knots = (timeS - interval.from_s) / interval.step_s;
    const [knot, part] = [Math.floor(knots), knots % 1];
    const [before, after] = [interval.km[knot], interval.km[knot + 1]];
    return {
      // A satellite that has decayed has no position.
      km: Float32Array.from(before, (km, i) => (km ?? NaN) * (1 - part) + (after[i] ?? NaN) * part),
      contacts: interval.contacts.filter(([, , startS, endS]) => startS <= timeS && timeS < endS),
    };
  }
}

/** The point under the Sun as [lon, lat], to about a degree. */
export function subsolar(date) {
  const days = (date - Date.UTC(2000, 0, 1, 12)) / 86400e3;
  const rad = Math.PI / 180;
  const anomaly = (357.529 + 0.98560028 * days) * rad;
  const longitude = (280.459 + 0.98564736 * days + 1.915 * Math.sin(anomaly)) * rad;
  const tilt = 23.439 * rad;
  const ascension = Math.atan2(Math.cos(tilt) * Math.sin(longitude), Math.cos(longitude)) / rad;
  return [(ascension - 280.461 - 360.98564737 * days) % 360, Math.asin(Math.sin(tilt) * Math.sin(longitude)) / rad];
}
