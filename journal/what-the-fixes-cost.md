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

## Since `c4e6f67`

Only the batteries' cost was measured in runs. The rest follows from the fixes.

- **Batteries.** A slow step is [cut short](bug-slow-step-took-energy.md), and no capture is booked [within the longest turn](bug-host-was-down-before-a-booking.md). In 56 seeds that vary,
  869 jobs were admitted in place of 874, with 592 new plans in place of 496. A job that needs three times its battery was [delivered in one run of five](bug-slow-step-failed-on-full-batteries.md), where it had been in three.
- **Availability.** A recovery with no plain station in reach [takes 21 s longer](bug-old-disks-raised-no-alarm.md), and a node with [a bad sector](bug-bad-sector-kept-a-node-down.md) is down for about 25 s.
  While a station is silent, a job that is beyond repair [may fail three hours later](bug-detour-to-a-silent-station.md). While stations lag, a repair [may wait half an hour](bug-lags-that-lose-slots.md).
  A node that is nearly full [refuses pieces sooner](bug-members-were-not-rationed.md), and one token gets [a quarter of the geometry worker](bug-one-analyst-stalled-stapi.md) at most.
- **Work.** Each change costs [a round trip to its client](bug-given-up-tries-carried-out.md) for each question. Some refused jobs are [planned twice](bug-refusals-known-by-their-words.md), and a fleet with batteries
  [writes their charge](bug-full-batteries-called-empty.md) every two minutes.
- **Disk.** The products of [failed jobs](bug-product-deleted-after-an-outage.md) are never freed. A database or an event log with a bad sector is kept beside its replacement.
- **Now refused.** A query or a body on a change that takes none, `--data` with `--url`, two control sites on one host, an update that changes the clock, a scene or mask that is cut short,
  and `change` between scenes with and without near infrared.
- **Messages.** Heartbeats, commands, reports, refusals, labels and source routes have new fields. Satellites [ask each other](bug-spares-crowded-out-spares.md) for their copies, and stations ask for budgets.
- **Records and files.** Live jobs, gauges, and the records of batteries and learned figures have new fields. A site's copy may have the file `rescued`, and a bundle has `credentials/sites.json`.
  The event log has `set_aside` and `read_again`, and new fields in `booked`, `delivered` and `ordered`. Products over a masked scene, or with an odd band name or `nodata`, may have other bytes.
- **The API.** A change may get 428 if its client sends `Overfly-Confirm`, and otherwise gets the first bytes of its answer ahead. Another's STAPI order gets 403, and no longer 404.
