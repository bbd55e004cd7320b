// The newest jobs: listed once, and then kept up to date from the stream of changes.

import { events, get } from "./api.js";
import { Source } from "./sources.js";

const MAX = 20000;
/** A stream that has no news shows this often that it is alive. */
const KEEP_ALIVE_WALL_S = 4;
export const STATUS_TONE = { accepted: "dim", delivered: "good", failed: "bad", cancelled: "dim" };

export const hasEnded = (job) => ["delivered", "failed", "cancelled"].includes(job.status);
export const isLate = (job) => job.status === "delivered" && job.ended_s > job.due_s;

/** For a job under way, what its plan expects. */
export function latencyOf(job, nowS) {
  if (!hasEnded(job)) return Math.max(job.expected_s, nowS) - job.start_s;
  return job.status === "delivered" ? job.ended_s - job.start_s : Infinity;
}

export const percentile = (sorted, share) => sorted[Math.ceil(share * sorted.length) - 1];

export class Jobs {
  #byKey = new Map();
  #cursor = null;
  #changed = false;
  source = new Source("the jobs", KEEP_ALIVE_WALL_S);
  /** Newest first. */
  all = [];
  /** Of the jobs that were delivered or failed, sorted. */
  latencies = new Float64Array();

  /** Whether there are too many to keep, so that the oldest are left out. */
  get areCut() {
    return this.all.length >= MAX;
  }

  follow() {
    this.source.follow(async () => {
      this.#cursor ??= await this.#list();
      for await (const { id, data } of events(`changes?after=${this.#cursor}`)) {
        if (data) this.#take(JSON.parse(data));
        this.#cursor = id ?? this.#cursor;
        this.source.heard();
      }
    });
  }

  /** Brings `all` and `latencies` up to date. */
  settle() {
    if (!this.#changed) return;
    this.#changed = false;
    this.all = [...this.#byKey.values()].sort((a, b) => (b.submitted_s ?? 0) - (a.submitted_s ?? 0));
    for (const job of this.all.splice(MAX)) this.#byKey.delete(job.key);
    const counted = this.all.filter((job) => job.status === "delivered" || job.status === "failed");
    this.latencies = Float64Array.from(counted, (job) => latencyOf(job)).sort();
  }

  async #list() {
    let cursor = null;
    for (let after = "", listed = 0; after !== null && listed < MAX; ) {
      const page = await get(`jobs?limit=500&after=${encodeURIComponent(after)}`);
      page.jobs.forEach((job) => this.#take(job));
      [cursor, after, listed] = [cursor ?? page.cursor, page.next, listed + page.jobs.length];
    }
    return cursor;
  }

  #take(job) {
    this.#byKey.set(job.key, job);
    this.#changed = true;
  }
}
