# What the fixes cost

Each [bug's page](bugs/index-of-bugs.md) has its own cost. This page has the sum, and the dearest.

The reference day with its churn, one run each. `overfly check` passed on each.

| code | how | latency p50 / p95 / p99, min | refused, failed, late |
|---|---|---|---|
| from before the fixes | simulated | 37.6 / 62.4 / 86.1 | 11, 0, 0 |
| `ececc37`, with most of them | simulated | 37.6 / 63.0 / 87.3 | 13, 0, 0 |
| `3e71279`, before the fixes | real processes, speed 120 | p95 63.0 | 12, 0, 0 |
| `4966c4d` | real processes, speed 80 | 37.1 / 62.4 / 86.9 | 11, 0, 0 |
| `81e22f58`, with all of them | real processes on a shared host, speed 86 | 38.0 / 65.4 / 90.9 | 12, 0, 0 |

The last run had a load average near 35, so its 2.4 minutes more may be the host's; that was not told apart. So the fixes cost the main job little or no latency and no refusals, but [a third of the speed](#the-leaders-loop) at which 32 cores can play it.

- **Room that stays reserved** until its data expires is dear where jobs wait long in small stores. On paper, with quarter-size stores and every fourth job of
  the day in daylight for eight hours, p95 rose from 79.5 to 112.7 min. Twice the load has not been played since.
  **On the day in daylight it refuses about six times as many jobs**: 1,132 by 21:18, where 188 were refused in 24 hours. [Booking on paper](flight-limits.md#the-stores-are-full-on-paper) traced that to
  room that is booked far ahead: of the 3,264 jobs that wait, 61 are refused without that one change, and 58 before all the fixes. As the stores fill, a plan also takes about eight times as long.
  A shorter reservation would let one job's fault take another's room, so the fix stays.
- **Processor time.** A small fleet on real processes took 15 to 23% more when idle, and about a third more in one overloaded run. That has not been traced.
- **Availability.** A fleet with one control site is refused. With `[ground]`, no job is admitted while a site that lost its disk is short of line time.
- **Formats.** Messages between nodes have changed, so all hosts must be upgraded together. A data folder that holds outputs of steps must be drained first.

## Since `c4e6f67`

Only the batteries' cost was measured in runs. The rest follows from the fixes.

- **Batteries.** A slow step is [cut short](bugs/slow-step-took-energy.md), and no capture is booked [within the longest turn](bugs/host-was-down-before-a-booking.md). In 56 seeds that vary,
  869 jobs were admitted in place of 874, with 592 new plans in place of 496. A job that needs three times its battery was [delivered in one run of five](bugs/slow-step-failed-on-full-batteries.md), where it had been in three. That is [mostly mended](bugs/slow-chain-was-cut-in-its-own-slots.md), though a late job that was cut short [may be up to two hours later](bugs/slow-step-was-cut-twice.md) for its wider margins.
  In a cluster, [slack for a host's restart](bugs/host-was-down-before-a-booking.md) took the p95 of half an hour's jobs from 43.8 to 52.6 minutes.
- **Availability.** A recovery with no plain station in reach [takes 21 s longer](bugs/old-disks-raised-no-alarm.md), and a node with [a bad sector](bugs/bad-sector-kept-a-node-down.md) is down for about 25 s.
  While a station is silent, a job that is beyond repair [may fail three hours later](bugs/detour-to-a-silent-station.md). While stations lag, a repair [may wait half an hour](bugs/lags-that-lose-slots.md).
  A node that is nearly full [refuses pieces sooner](bugs/members-were-not-rationed.md), and one token gets [a quarter of the geometry worker](bugs/one-analyst-stalled-stapi.md) at most.
- **Work.** Each change costs [a round trip to its client](bugs/given-up-tries-carried-out.md) for each question. Some refused jobs are [planned twice](bugs/refusals-known-by-their-words.md), and a fleet with batteries
  [writes their charge](bugs/full-batteries-called-empty.md) every two minutes.
- **Disk.** The products of [failed jobs](bugs/product-deleted-after-an-outage.md) are never freed. A database or an event log with a bad sector is kept beside its replacement.
- **Now refused.** A query or a body on a change that takes none, `--data` with `--url`, two control sites on one host, an update that changes the clock, a scene or mask that is cut short,
  `change` between scenes with and without near infrared, and [an output](bugs/plug-ins-outgrew-the-radios.md) that no other node would take.
- **Messages.** Heartbeats, commands, reports, refusals, labels and source routes have new fields. Satellites [ask each other](bugs/spares-crowded-out-spares.md) for their copies, and stations ask for budgets.
- **Records and files.** Live jobs, gauges, and the records of batteries and learned figures have new fields. A site's copy may have the file `rescued`, and a bundle has `credentials/sites.json`.
  The event log has `set_aside` and `read_again`, and new fields in `booked`, `delivered` and `ordered`. Products over a masked scene, with an odd band name or `nodata`, or of
  [a `change` with holes](bugs/change-looked-back-through-a-hole.md) may have other bytes, so `overfly check` must be of the release that made them.
- **The API.** A change may get 428 if its client sends `Overfly-Confirm`, and otherwise gets the first bytes of its answer ahead. Another's STAPI order gets 403, and no longer 404.

## Since `4966c4d`

- **Latency.** After a [step is cut short](bugs/slow-chain-had-all-its-margin-or-none.md), a late job books longer slots. Repairs [leave slack](bugs/slack-made-a-job-late.md) after a step that is behind,
  which can take slots that another job wanted. A cluster with batteries refuses some jobs for its slack, and says so.
- **Availability.** After the upgrade, archived and unknown keys get 503 until the sites have [compared their segments](bugs/nothing-vouched-for-a-segment.md). A wall clock that is
  [set back](bugs/site-served-on-a-standing-clock.md) costs an election. A part [under repair](bugs/repair-served-unchecked-parts.md) comes from another site or gets 503.
  A job in a hurry [uses up its tries](bugs/tiles-shared-their-tries.md) at an unreadable scene sooner.
- **Room.** One more copy of the scenes under `run` and `simulate`, 19 MB of coasts in some processes, and one more process at a site that draws detections. A product that
  [makes way](bugs/first-old-disk-destroyed-a-product.md) for another of its key is never freed.
- **Now refused.** Another cluster's folder, one from an earlier version until it is [adopted](bugs/foreign-records-won-a-recovery.md), a bundle with other sites or another clock than its folder, `change` over a mosaic without its tag, and a restore whose logs are cut short or out of reach.
- **Formats.** `cluster.toml`, `status.json`, the records, gauges, telecommands and the sites' own messages have new fields. Products of a fleet with `[weather]` have other checksums.

## Since `a62aabc7`

- **An upgrade of a cluster** needs [`overfly cluster adopt`](bugs/foreign-records-won-a-recovery.md) on each host. A moved site's old host [stays down](bugs/swapped-sites-started-empty.md) until its folder is moved too.
- **Time.** `up` and `run` [keep the clock slow](bugs/starved-sites-deposed-each-other.md) for longer on a busy host. With the user's scenes, `change` takes about [three times as long](bugs/ground-between-clouds-showed-change.md) on an input with holes.
  Each copy of a product is [read back](bugs/pieces-went-before-their-product-was-read-back.md), which was not measured. A [stranded product](bugs/product-stranded-at-its-station.md) may be captured again.
- **Products.** Those of the user's scenes, of [narrow areas](bugs/a-narrow-area-was-smeared.md) and of large captures with `[weather]` have other checksums. `change` leaves out [faint changes](bugs/a-fine-product-showed-change.md) of a pixel or two.
- **Formats.** Captures have the new field `baselines`, cursors have a mark of their key, and the records' copies have two new files. A STAPI order's `id` is no longer percent-encoded.

## Since `b34e4619`

`python -m benchmarks main_job --from-hour 13.5 --hours 1.5 --lead-in-hours 0.5` played the reference day's peak with its churn on 32 quiet cores, old and new in turn.
No job was refused, failed or late, and every promise held. The first pair also made the contact tables.

| code | p95, min | processor time, s |
|---|---|---|
| `b34e4619` | 65.4, 66.5, 65.4 | 1,668, 1,328, 1,350 |
| `f5af7489` | 67.9, 64.0, 65.8 | 1,695, 1,323, 1,366 |

Those runs show no cost in latency, though the sites that do not lead took 10 to 15% more processor time. [The whole day](results.md) was played only on a loaded host.
Its p95 was seven minutes longer than before, and how much of that is the host's was not told apart.

- **Availability.** Sites that all restart beside [empty or absent stations](../docs/recovery.md#recover-from-lost-disks) wait for the operator. Admission stops sooner as disks fill.
- **Jobs in a jam.** A lost second copy takes booked link time, so more jobs fail where links are full.
- **Time.** A delivery takes one more round trip between sites. `change` takes 3 to 20 times as long, which came to between 3 and 41 ms.

After the fixes of causes, passes, floods and the check, the same three hours were cut from the reference day's own files, and played in turn on a virtual machine of 32 cores.
Its host was not quiet: the last column is how long its processors waited for the host's. `overfly check` held in all six runs, and in each 3 jobs were refused and none was late or failed.

| code | p95, min | speed reached | processor time, s | waited for the host, s |
|---|---|---|---|---|
| `b34e4619` | 69.8, 68.7, 68.2 | 119, 120, 112 | 2,621, 2,504, 2,854 | 3, 6, 85 |
| `7dc0c1da` | 69.5, 69.5, 72.5 | 118, 111, 107 | 2,861, 2,910, 3,260 | 59, 24, 251 |

Three runs fell short of the speed, so their latencies do not count by the contract. The new code took 11% more processor time in the median. That time also rose with the waits for the host, so how much of it is the fixes' is not known.

For release 0.3.0, `python -m benchmarks main_job --from-hour 13.5 --hours 1 --lead-in-hours 0.5` played a generated peak in turn on such a machine. Every promise held in all six runs, and no job was late or failed.

| code | p95, min | refused | speed reached | processor time, s | waited for the host, s |
|---|---|---|---|---|---|
| `b34e4619` | 87.4, 89.0, 98.3 | 12, 10, 10 | 120, 120, 88 | 1,340, 1,095, 1,977 | 8, 5, 1,103 |
| `d69e6a0a` | 92.8, 92.6, 90.7 | 12, 9, 9 | 120, 112, 118 | 1,320, 1,489, 1,309 | 1, 186, 65 |

The runs at speeds 88 and 112 do not count by the contract. In the other four, p95 is two to five minutes longer than before, and p50 is the same. Only the first pair had a quiet host, and it shows no more processor time.
The simulated reference day at `e57f7dc8` had a p95 of 63.9 minutes, with 10 jobs refused and none late or failed, and passed the check.

## The leader's loop

`python -m benchmarks main_job` plays three busy hours of the reference day on real processes, and asks for speed 120. The simulator gives the same p95
before and after the fixes, since its leader is never slow. Real processes on 32 cores did not:

| code | host | speed reached | p95, min |
|---|---|---|---|
| `3e71279`, before the fixes | quiet | 118, 113, 111 | 69 |
| `c43132e` | quiet | 82, 56, 75 | 77, 91, 81 |
| `b5f10d3`, with the first two mends below | quiet | 77, 92, 100 | 84, 77, 75 |
| `46dc529`, with all three | quiet | 83, 71, 107 | 79, 84, 71 |
| `3e71279` | load average 56 to 85 | 113 | 69.2 |
| with the first mend below | 60 to 67 | 82 | 78.4 |
| `46dc529`, with all of them | 62 to 106 | 73 | 84.5 |

The busy rows are single runs under a load that was not controlled. **Even on a quiet host the main job now falls behind speed 120, where it nearly kept up.**
Every promise held in every quiet run, and no job failed. The third mend makes no difference that these runs can show.

Three mistakes were found and mended.

1. [Every report made the leader go over its whole job](bugs/every-report-redid-the-job.md).
2. [Requests for confirmations bred more of them](bugs/doubts-bred-requests.md). In two hours on the busy host there were 186 before the fixes, 11,865 after
   them, 5,194 with this mend, and 1,774 with the next one too.
3. [Telemetry had the inbox's longer turn](bugs/unread-reports.md) when it could have waited. From minute 50 to 130, deliveries were held up 6 to 32 times
   in three runs before the fixes, 7 to 411 times in five runs with that turn, and 3 and 123 times in two without it. That is weak evidence, and the whole
   run in the table's last row was no better for it.

What remains is spread thinly. These are two busy hours in the simulator, with 1,054 jobs. Times are seconds of processor time, and include the counters' own.

| | `3e71279` | `59ebd35` | `46dc529` |
|---|--:|--:|--:|
| time in the job controllers | 11.2 | 21.5 | 16.2 |
| of that, on notices of lost holders | 0 | 4.3 | 1.9 |
| time on opening and vetting telemetry | not measured | 1.0 | 1.0 |
| estimates of jobs | 3,511 | 5,741 | 3,860 |
| plans offered for commit | 1,602 | 1,625 | 1,626 |
| writes to the records | 5,394 | 5,503 | 5,496 |
| messages between stations | 80,602 | 85,095 | 84,607 |

On real processes the leader had used 13 to 15 s of processor time after the first mission hour, against 11 s before the fixes. Vetting messages, holding
reports against their jobs, telling of lost holders, answering as a witness and counting a new job's empty pixels each take 1 to 2% of its samples.
A plan takes about as long as before.

So little matters because there was little to spare. At the peak, planning fills about 60% of the planners' nine turns, and a turn is also held while its
result waits for the leader's loop. On the busy host that wait rose from between 20 and 70 ms to about 150 ms. New jobs then queue until the clock is slowed.
A delivery that waits 0.3 s blames its sites, which voids their confirmations for all other jobs. Both rules are older than the fixes.
