// Previews: small, provisional pictures of the captures of jobs that are under way.

import { call, get, jobPath, segmentOf } from "./api.js";

/** Each list costs the site a read of the records, so a round asks for few, and for those that have waited longest. */
const [LISTS_A_ROUND, PICTURES_A_ROUND] = [4, 24];
/** The job is another's, or its previews are gone. */
const NOT_THERE = [403, 404, 410];

/** Keeps the previews of some jobs, and fetches each picture once. */
export class Previews {
  /** For each job, its previews. The job that was asked about longest ago is first. */
  #jobs = new Map();
  #isBusy = false;

  /** Each has a `step`, an `attempt`, `captured_s`, a `bbox` and the `url` of its picture. */
  get all() {
    return [...this.#jobs.values()].flat().sort((a, b) => a.captured_s - b.captured_s);
  }

  /** Forgets every other job at once. It resolves once it has asked about some of these, and never fails. */
  async follow(keys) {
    for (const key of this.#jobs.keys()) if (!keys.includes(key)) this.#replace(key, null);
    this.#jobs = new Map([...keys.filter((key) => !this.#jobs.has(key)).map((key) => [key, []]), ...this.#jobs]);
    if (this.#isBusy) return;
    this.#isBusy = true;
    for (const key of [...this.#jobs.keys()].slice(0, LISTS_A_ROUND)) {
      const fresh = await this.#fetch(key).catch(({ status }) => (NOT_THERE.includes(status) ? [] : this.#jobs.get(key) ?? []));
      if (this.#jobs.has(key)) this.#replace(key, fresh);
      else fresh.forEach(({ url }) => URL.revokeObjectURL(url));
    }
    this.#isBusy = false;
  }

  async #fetch(key) {
    const fresh = [];
    let left = PICTURES_A_ROUND;
    for (const listed of (await get(`${jobPath(key)}/previews`)).previews) {
      const known = this.#jobs.get(key)?.find(({ step }) => step === listed.step);
      const picture = known?.attempt !== listed.attempt && left-- > 0 &&
        (await call(`${jobPath(key)}/previews/${segmentOf(listed.step)}`).then((answer) => answer.blob()).catch(console.warn));
      if (picture || known) fresh.push(picture ? { ...listed, url: URL.createObjectURL(picture) } : known);
    }
    return fresh;
  }

  #replace(key, fresh) {
    for (const old of this.#jobs.get(key)) if (!fresh?.includes(old)) URL.revokeObjectURL(old.url);
    this.#jobs.delete(key);
    if (fresh) this.#jobs.set(key, fresh);
  }
}
