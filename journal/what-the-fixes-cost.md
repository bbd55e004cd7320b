# What the fixes cost

Each [bug's page](README.md#bugs) has its own cost. This page has the sum, and the dearest.

The reference day with its churn, one run each. `overfly check` passed on both.

| code | how | latency p50 / p95 / p99, min | refused, failed, late |
|---|---|---|---|
| from before the fixes | simulated | 37.6 / 62.4 / 86.1 | 11, 0, 0 |
| `ececc37`, with most of them | simulated | 37.6 / 63.0 / 87.3 | 13, 0, 0 |

- **Room that stays reserved** until its data expires is dear where jobs wait long in small stores. On paper, with quarter-size stores and every fourth job of
  the day in daylight for eight hours, p95 rose from 79.5 to 112.7 min. The whole day in daylight, and twice the load, have not been played since.
- **Processor time.** A small fleet on real processes took 15 to 23% more when idle, and about a third more in one overloaded run. That has not been traced.
- **Availability.** A fleet with one control site is refused. With `[ground]`, no job is admitted while a site that lost its disk is short of line time.
- **Formats.** Messages between nodes have changed, so all hosts must be upgraded together. A data folder that holds outputs of steps must be drained first.
