# Results of the fixes since release 0.4.0

Each bug that was known at `08fb9c93` stands here with its state, and with what its fix cost. All testing was model-run.
An id such as *tools 1* names an independent test and its find, *K1* is a bug that the project's own records admitted, and a *lead* came from a review of the code.
"Fixed" means that a test fails without the fix and passes with it, and that the script which showed the bug, where there is one, now holds. [The index](bugs/README.md) has a page for each fix.
The fixes raise the data format to 11 and the protocol to 5.

They cost the main job nothing that could be measured. `08fb9c93` and `a94d9b9f` played 1.5 hours of a generated day's peak in turn, three times each, on 32 otherwise idle cores.
The command was `python -m benchmarks main_job --from-hour 13.5 --hours 1.5 --lead-in-hours 0.5`. No job was late or failed, and every check held. [The work on speed](the-leader-by-duty.md) has later figures, and whole days.

| median, and range | `08fb9c93` | `a94d9b9f` |
|---|---|---|
| p95 in minutes | 94.6; 85.7 to 94.8 | 92.5; 89.1 to 93.8 |
| processor seconds | 1,373; 1,306 to 1,379 | 1,248; 1,233 to 1,327 |
| refused of 1,054 | 18; 14 to 18 | 17; 17 to 18 |

The later fixes cost nothing that could be measured either. `b80540a9` and `27139445` played the same slice in turn, on a host whose other tenants held up the first three runs, which therefore do not count.
The whole reference day, simulated at `c1666a14`, had a p95 of 63.4 minutes, with 11 refused and none late or failed, and the check held.

| each run, in its order | `b80540a9` | `27139445` |
|---|---|---|
| speed, of 120 | 60, 108, 120 | 97, 120, 120 |
| p95 in minutes | 109.2, 96.0, 92.7 | 99.5, 90.0, 88.4 |
| processor seconds | 2,411, 1,569, 1,258 | 1,674, 1,275, 1,095 |
| refused; late | 17, 19, 16; none | 18, 14, 16; 0, 0, 1 |

## Lost data and secrets

| bug | state | commit | what the fix cost, or what is left |
|---|---|---|---|
| tools 1, lead 7 | fixed | `1500f200` | A removed product's bytes stay in the store for seven days. A sweep reads once more for each product. |
| K30 | fixed | `1500f200` | An image of a disk now passes for a reboot, which widens K1. The test's reboot is a mock. |
| K1 | fixed for other hardware; **open** for a snapshot on the same | `1500f200`, `f49e7a11` | A copy with the original's memory or virtual hardware cannot be told from it, and deletes after seven days. No real virtual machine was cloned. |
| tools 2 | fixed | `7c6c06da` | A fleet file that lacks a host's edit is refused. |
| tools 5, 6 | fixed | `1500f200`, `9c7f76ff` | The old store's keys are needed until the sites are done. Nothing moves until every site has read from the store. |
| K7 | fixed: damage is found within 30 days | `1500f200` | The whole store is read each month. |
| tools 4 | fixed | `397f6e9a`, `9c7f76ff` | The first increment after the upgrade saves the archive's records again. |
| record 4 | fixed | `2b09dd34`, `9c7f76ff` | The first fix erased spared products, as store2 1 and 2 showed. |
| tools 3, pool 10 | fixed | `47b450ad` | |
| tools 7; tools 9 | fixed | `07d61249`; `5e5f720a` | |
| K2 | fixed, but for the time on the lines | `e59ca31a`, `e8dbe0cf` | The last copy takes 25 minutes in the test's fleet, where it took 62. Jobs lose 25 slots there in place of 20. It was only simulated. |
| K3 | fixed | `2f2ae330` | Bytes that are slow to begin can be sent five times. |
| K44 | fixed for the next six hours' jobs; **open for later ones** | `a73ff17f`, and [a second fix](bugs/jobs-for-next-week-stopped-the-repair-of-copies.md) | Where the disks cannot hold both, a job of the next six hours wins, and the old product keeps one copy. A later job gives way to the copy, and is named only once its product has come down. |
| custody 3; custody 4 | fixed | `fbb5cf71`; `16f45eb5` | On a nearly full disk, the files that were set aside go before their new copies have come. |
| The four leads of custody | fixed | `4ead4e40`, `a489860c`, `623bc1d8` | A late piece and a waiting product are read once more. |
| K5; K6; K15 | fixed | `051a8403`; `e063166c`; `51d788f1` | A report has one more field, and the removal of an etcd member takes three more entries. |
| K9 | fixed, but for **another row's write to the same page** | `9f43ab9e`, `8ad3ca05`, `d5884f75` | A damaged piece keeps its room until its job ends. [The rest](bugs/setting-a-piece-aside-spoiled-it.md) was weighed only on paper. |
| K4 | **open** | `0ac59945` | It is [traced](outputs-that-lose-every-copy.md) to contacts and room, and no fix was tried. The seed of its expected failure has since moved off the bug. |
| K8 | not shown again | `0ac59945` | Its record is gone, and no output was lost in a whole day at `295d0056`. |
| outside 3, 9 | fixed | `ba7b5d28` | A site on one's own machine is no longer reached through a proxy. |
| outside 11 | fixed | `c8ec7170` | All kernels compile once more. |
| K35 to K37 | **open** | | [Only TLS by default](tokens-in-the-clear.md) would fix K35. The others were only read. |
| K38 | fixed for one liar that the plan does not use | `d4284f6f` | By reading, the rest is no bug: a liar then costs only the jobs that it touches. Two liars can do more. |
| console 20 | fixed | `2a4a0304` | Each token that has signed out has a record of under 1 kB, which **outlasts the token.** |

## Collapse, crashes and hangs

| bug | state | commit | what the fix cost, or what is left |
|---|---|---|---|
| sky | fixed on one machine | `86c5d54c` | Its script holds in six runs of six. The simulated day's p95 stays at 63.1 minutes, and that of its busiest slice rises from 94.9 to 96.4. After an overload, new jobs get 503 for longer. |
| machines 1 | fixed, by one whole day | `19a6674b`, `838df3a4`, `b2e78b40` | [On twelve machines](the-collapse-at-the-peak.md) at speed 40, with the four faults, 8,905 jobs were delivered, 95 refused and none failed, at a p95 of 88.9 minutes. **The check did not hold:** six jobs were set back with no fault named. The cause of four has a fix that was not played there. While a cluster lags, its plans use less of each contact. |
| Recovery at 70% of the cores; a shard far behind; K43 | **open** | | Both of the first are reproduced, and have no fix. K43 was not tried. |
| machines 2 | fixed | `7741309a` | |
| limits 1, 2, 5 | fixed | `d3d201a3` | Dry runs compete with jobs, two for each sender. |
| limits 3, 4, record 3, custody 1 | fixed | `13afe4a2` | With 1,024 files, a site takes 256 requests at once. |
| outside 5; outside 10 | fixed | `c8ec7170`; `2357e81e` | |
| custody 2; limits 7 | fixed | `af67b57d`; `6f5d0869` | Each listed record is encoded once more. |
| limits 6 | **bounded** | `d1807238` | An analyst's quota of 100 MB of records still takes 4.3 GB in five sites. |
| K24 | no bug past the ceiling; **open** after the mass failure | | The fall to a third was a swing in runs that were too short. Both were measured on a stand-in of one Kestrel. |
| K29; K33; K54 | fixed | `275b1609`; `5f374d61`; `212939ff` | A station lacks its stand-in for about a second. `overfly up` refuses a speed at which a link would carry over 4 Gbit/s. |
| K31, K32, K34 | **open,** after an attempt | `78075e0b`, `d6538c7c` | Most of K31 is bounded caches that were still filling. Two prototypes for K32 failed. K34 is only 1.4 times as fast. |
| K25 to K28 | **open** | | Not tried, but a node's log now says how a process has ended. |

## Admitted jobs, and answers at admission

| bug | state | commit | what the fix cost, or what is left |
|---|---|---|---|
| pool 1, record 1, lead 1 | fixed | `095c1ee0` | A source stays more often on a node that is to be away. One case is left: see "moved source" below. |
| pool 2 | fixed | `095c1ee0`, `ac2150c9`, `73da9056` | A job that others read can outlive its four hours, until theirs are over. That departs from the promise as 0.4.0 gave it. |
| record 7, leads 2, 5, 8; lead 4 | fixed | `095c1ee0`; `9b3eb3a6` | Each repair sends two more small messages. |
| pool 3, 4, 6, lead 6, K41 | fixed | `a1aeffbb`, `d5de3b2b` | The audit trail has up to 20,000 more entries. A part that shares takes up to three dry runs, and cells wait 30 minutes in place of 45. The scripts of pool 4 and 6 had to be adapted, and by a second reading that of pool 4 no longer reaches the cause. Two tests of sharing got a longer hold. The day in daylight was not played to its end, so its cost is unknown. |
| K14 | fixed for the hold and the owner's own orders; **open** for other analysts' and small fleets | `a1aeffbb`, `d6538c7c` | A dry run now errs late: one was quoted at 76 minutes, and took 47. |
| pool 9 | fixed | `273b7445` | A hopeless paced job may be refused only once the earlier ones have ended. |
| record 8; record 9 | fixed | `6965a844`; `2291b574` | |
| products 6 | fixed, unless **the camera stays silent** | `50e25bf7`, `58050444`, `b4e8cfe6`, `533402fd` | Such a job still waits past its deadline, but gets no forecast. The first fix lost a saved capture. |
| pool 5 | fixed | `707c5278` | An offer adds 47 ms to a refusal, where it added 4. That was not measured in a crowd. |
| K23 | **open** | | The search is bounded, so an offer may not be the earliest. |
| K39 | fixed, but for **a product that has left only as a spare** | `eef27972` | One more sync for each product of several pieces. |
| K40 | no bug in a real host, by reading | `7ef6c038` | The simulation did not log the overrun. The job is still late. |
| K45; K51; leads 9 and 13 | fixed | `56139037`; `998e28a3`; `c3695149` | As a last resort, a reader's plan crosses an announced outage. |
| K47, K49, K53, leads 3 and 12 | fixed, but for **`link_taken`,** a race of seconds, and **a short partition** | `06423ead`, `0bb88831` | A crowded store is polled every five minutes. In a new leader's first five seconds, half a second of telemetry can be replayed. |
| K46, K48 | **partly open** | `538ef502`, `019d615f` | Two broken links, and a try that is sent again, are fixed. Some repairs begin ten seconds later. A fix for repeated repairs halved them, and was dropped unmeasured. |
| K42, K52, K55, machines 3 | **open** | | K42 and K52 are traced, and K42 now gives its true reason. Machines 3 was not reproduced. K55 was not tried. |
| The late shared tile; the moved source; the outage announced 96 s ahead | fixed | `bb907b10`; `56139037`; `30ac5eb0` | A source takes no repair as a precaution, so a real break is repaired later. The day that showed the first was not played again. |
| Leads 10, 11 and 14 | not shown | | |

## Products, searches and figures

| bug | state | commit | what the fix cost, or what is left |
|---|---|---|---|
| products 1, 2, pool 7, outside 1, 2 | fixed | `0d30f1de` | A layer that uses all 256 values has 16 bits. A mask with other marks than 1 or 255 needs `values`. |
| products 8 | fixed | `0d30f1de`, `b781a140`, `ac05d213`, `b0a2baa5`, `db6d9ba3`, `efde25ab` | A plug-in runs four or five times on scenes without near infrared, and a built-in step resamples mixed scenes twice. The script had to be adapted. |
| K10 | haze is fixed; **roofs and sand are open** | `0d30f1de` | A real change with the colour of haze is no data, unless the scene states its cloud. |
| products 3, 4, 9, record 6, K21 | fixed | `e85ae2c0` | Heavy layers capture what they really need. A detector's finds are limited to 500 kB for each capture. |
| record 2; record 10 | fixed | `936f7c38`; `2195acf1` | |
| pool 8, record 5 | fixed | `e2e4957a` | |
| K11, K12 | no false change; **open** as no data where tiles overlap | `8fb39dd3`, `c56bafb5`, `b92287fc` | Each delivery lists its captures, at about 50 bytes each. An overlap that changed between its two captures has no data, which is less than 0.4.0's guide promised. |
| K17; K20 | fixed | `2dc81575`; `0977bbc8` | |
| outside 6; 7; 8 and 12 | fixed | `edfdcbab`; `db479ab0`; `174ec339` | A nameless time zone with summer time is refused. |
| outside 13 | fixed for opportunities; **open** in the planner | `57af35d4` | That fix stops a fault test from meeting its fault. |
| K18 | **partly open** | `aeb0156d`, `06423ead`, `f2447a41` | The log still calls a station's silent satellites its outage. |
| K13 | no false change; **open** as no data | `c56bafb5` | The right answer needs the last looks to be stored. |
| K22 | **partly open** | `6e0b7b00` | A site that is behind still dates what it does as the leader, or while another is down. |
| K16, K19 | **open** | | Three rules for K16 [failed](own-processing.md). K19 was not tried. |
| products 5 | fixed | `a14243aa` | |
| products 7 | fixed | `1be48383`, `79365748` | Reports have nine more bytes for each step. |
| tools 8, products 10, 11, outside 4 | fixed | `5b1d9385` | A job that names its satellite is left out of a study, and counted. |
| console 1 to 17, 19, 21, 22 | fixed | `edfdcbab`, `e2881bfb`, `aeb0156d` | The map places nothing before its quote, which can take a minute. 13 to 15 were not replayed on real hosts. |
| console 18 | fixed, but for **the time without a leader** | `06423ead` | |

## The checks

| bug | state | commit | what is left |
|---|---|---|---|
| The upgrade under load, which failed now and then | fixed | `300f644a` | The record had no interval for a host's stop. |
| The test of replaced sites, which failed once at `e6ae218d` | fixed | | [A prompted copy was not counted](bugs/a-prompted-copy-was-not-counted.md). |
| K64, for a late capture | fixed | `8fb39dd3` | |
| Tests that the store's bin had eased | fixed | `f22d6151` | By a second reading they are as strict as in 0.4.0, but that each deletion in the cluster's test has two waits in place of one. |
| machines 4 | fixed, but **too widely** | `be9fc182` | Nodes log a peer's lead, and the check allows for the greatest between any two. It was tested on doctored records and real radios, and not on machines with wrong clocks. |
| K63 | fixed | `54f30697` | A cut's record has its links, and both waivers are gone. |
| K59; K62 | fixed; fixed for the default policy | `275b1609`; `378326de` | |
| K67, K69 | **partly open** | `be9fc182` | Other and late clients, healthy sites and late faults are fixed, at 2 kB of log for each job. A paused sender, a restored cluster, a true `slow_step` and a store's outage are not. |
| K70 | **open** | | 804 new seeds of every family were played at six commits, and three failed. One is fixed in the swarm, and two are known issues. The six seeds that were expected failures now pass or are scenarios, and 4400372 was never traced. |
| K60, K61, K65, K68, K71 to K73 | **open** | | By [a second reading](changed-tests.md), the check also flags no job that ends over four hours late, and believes a declared `struck`. |
| K50 | **open** | | The day in daylight has a p95 of 187.9 minutes at `295d0056`. [One rule](the-tail-of-a-day-in-daylight.md) reached 184.9, and was taken back. |
| K76 | **open** | | [The targets of speed are missed](the-leader-by-duty.md). |
| The pool's seeded test, which failed once at `be5bfc6d` | fixed | | The pool paused for a real quarter of a second after a lost call, which can be a day of that test's world, so an order missed its deadline. It failed 4 of about 1,600 runs, and none of about 1,400 with that pause as one turn. |
| Two tests that counted calls, of which one failed once | fixed | | They also counted the finalizers of other tests' garbage, or so we infer. `tests/calls.py` now stops the collector. |
| Two tests of the object store, whose set-up failed at `9ac3dbd8` | fixed | | It calls the store's client directly, which had got a further argument. |
| K74, K75 | no bug | | |

## What independent testing found

| test | at | finds | state |
|---|---|---|---|
| core | `08fb9c93` | 5 | 1 and 4, large steps that crashed sites, are fixed in `8eacbdf1` and `65a855ff`, at 10 ms for each 16 MB that a step takes. 3 and 5 are fixed. 2 is fixed in `0577b6eb`. |
| clients | `08fb9c93` | 9 | 1 to 8 are fixed, in `273b7445`, `8f1f96a2`, `2cc14d19`, `34a31284` and `6a6ab018`. 9 is fixed in `b98c500f` and `ca20d262`. |
| ops, the operator's tools | `08fb9c93` | 5 | 1 to 4 are fixed, in `b5b9ff73`, `63a00a5b` and `f982f9d5`. 5 is fixed in `7dd98509`. |
| pixels2, the fixes of products | `7491c7ea` | 8 | All are fixed, in `47b450ad`, `b781a140` and `ac05d213`. Three further cases of mixed scenes are fixed in `b0a2baa5`, which has had no independent test. |
| store2, the fixes of stores and backups | `9b3eb3a6` | 6 | All are fixed in `9c7f76ff`. Three were new with the fixes, and two of those lost data. |
| readers2, the fixes for readers, the pool and clients | `f982f9d5` | 7 | 2 and 3 were new with the fixes, and are fixed, as are 4 to 6 and two leads. Those fixes have had no independent test. 1 is the cost of pool 2 above, and 7 is clients 9. |
| copies2, the fixes for copies and overload | `f982f9d5` | 2 | Both were new with the fixes, and are fixed: jobs for next week stopped the repair of copies, and urgent jobs took the repairs' turns. Those fixes have had no independent test. |
| store3, the second fixes of restores and stores | `4fdc2f1e` | 5 | 1, 2, 3 and 5 are fixed. The script of 2 needs the new `--lost-store`. 2 was new with `9c7f76ff`. 4 is fixed in `01af1d72`. |
| t-fixes, the last fixes of `295d0056` | `295d0056` | 6 | All are fixed, in `cdde2eb4`, `158664e7`, `4c6ee42a`, `b0a2baa5`, `d6ff22c6` and `3abb716d`. |
| t-data, the fixes for data and secrets | `db6d9ba3` | 4 | All are fixed, in `b4e8cfe6`, `8ad3ca05` and `efaa427e`, and their scripts hold. 2 was new with `58050444`, and lost data. A job from the console now waits for a read of the tokens. Those fixes have had no independent test. |
| t-speed, the work on speed and the bound | `ae602ef8` | 3 | All were new with the bound: it turned jobs away from a cluster that was idle. They are fixed up to `39d3dbd6`, which has had no independent test, and their scripts hold. That of find 2 may no longer begin a bound. Two fault checks held, one under `hosts`. |
| t-core, the core under load | `b80540a9` | 2 | Both were in the bound, and are fixed in `3e0e51a3` and `22d9464b`. Its own record of clients' requests broke no promise in three runs. |
| t-clients, the console and products | `b80540a9` | 8 | They are fixed in `1ffa669b`, `08da97d2`, `7f9bfbdc`, `93927c9d` and `a6dec82c`, but for **several slow steps in orbit,** and that a VRT does not mark a missing part. A slow step now makes its job late, where a rerun might have been on time. |
| t-ops, the operator's tools | `b80540a9` | 5 | All are fixed, in `3a618259`, `63e80778`, `9bdeaaa4`, `b37ca3ff` and `f8376145`. One made a restore drop products. A hung store now holds a large upload for up to half an hour. |
| t-data again, the fixes for data | `c1666a14` | 3 | None was new. 1 and 3 are fixed in `1caf30e7` and `607e4e6e`, with no independent test, and the script of 3 was not played again. 2 is the rest of K22. |
| t-orders, the fixes for orders and readers | `c1666a14` | 4, and a lead | One was new, and two were what fixes had left. All are fixed, in `ca20d262`, `d5559c61`, `83dd990f`, `76632ace` and `b92287fc`, with no independent test. |
| t-lag, the fixes for lag and slow steps | `397822af` | 2 | A 500 for an invalid job was new, and is fixed. **Slow steps in orbit are open.** It could not confirm that guards grow. |

The fault check was run three times at `f982f9d5`, and **none of the runs held.** Seed 7741, with shared tiles, broke `trail` and `backup`, whose cause is [undone](bugs/cells-left-the-audit-trail.md), and `capture-terms` for record 9.
Seed 77031 broke `capture-terms`, probably because its client overstated its wait. Seed 77032 broke `two-copies` for a product that the second site had logged as `kept`, which that rule does not read. None was run again.
At `e6ae218d`, seed 88101 with shared tiles held all 85 rules. So did seed 88102, with `[ground]` and two shards.
At `32aff4da`, before the last fixes of the bound, all four runs held: seeds 99201 with shared tiles, 99202 with `[ground]`, 99203 under `hosts`, and 99204 with weather.

A second reading of the tests that had changed since `295d0056` found five weaker than before, each by a mutation. All are as strict again. Two assertions of the throttle, that the rate of admission falls under strain, no longer hold, and the tests now check that the bound falls.

The swarm found two more, which are fixed: a restarted site took back a removed product (`9919d634`), and the fixes for sources let a node run an expired job's attempts again (`17357f44`).

The fault check was also run once with seed 7741, shortly before `c1666a14`, and **broke `capture-terms`.** That commit [mends the cause](bugs/a-job-started-early-after-its-host-had-frozen.md).

The work on the fixes showed six more bugs. Cells that are admitted and then cancelled are **open,** since a fix cost over a quarter of the sharing. The others are fixed, among them an update of the orbits whose leader is lost (`3736bb8f`).

# Results of release 0.4.0

Each target stands beside what was measured, and misses are bold. Unless more are named, a figure is one run, and most are from commits before the last.
The methods are in [where the time goes](where-the-time-goes.md), [the benchmarks of ground control](one-machine-for-ground-control.md), [round trips](round-trips.md), [real bytes](real-bytes.md), [set-up](set-up.md), [previews](previews.md), [credits](credits.md), [merging](merging-where-cells-lie.md), [full lines](copies-and-slots-on-full-lines.md) and [the month](weeks-and-months.md).

| target | asked | measured | before |
|---|---|---|---|
| The main job's p95, in a whole quiet day on real processes | at most 65 min | 63.6, with 12 refused and none late or failed; the check held | 63.5 |
| Its CPU, in turn with `a3a915ed` at the peak of a new map | half | **16 to 26% less,** in three pairs | |
| Its speed, with that p95 | 240 | **120.** Asked for 240, it ran at 207 with a p95 of 72. | 192, with 76 |
| A satellite's CPU for each job; the planners' | half; 43% less | **15 to 22% less; 20 to 35% less,** in those pairs | |
| The sequencer's CPU for each job, at ten times | 10 ms | **30.** A later change gained 3 to 10% at three times. | 39 and 43 |
| Its ceiling | 80 jobs a second | **29 at 86% of its core** | 21 to 25 |
| Admission after the mass failure, at speed 30 | half of the demand in any ten minutes | **24% in the worst ten,** and 43% in all | 0.3 to 5% in all |
| A day of 90,000 jobs on many machines | speed 30 | **Not played,** since the three targets above were its condition. | |
| An admission at real distances: at the leader's site; at a far one | 0.4 s; 0.7 s | **0.43; 0.75** | 3.2; 3.5 |
| A status there, p50; p99 | 0.25 s; 0.5 s | **0.26** at the worst site; 0.29 to 0.42, earlier | up to 0.40; 0.88 |
| Three batches of 200 there | 15 s, with no 503 | 10.8 s, with none | over 120 s |
| A killed leader's pause: nearby; there | 3 s; 4 s | 2.9 to **3.7; 4.6 to 5.3,** in three runs each | 7; 10 to 13 |
| The rate under twice the load; under ten times | 90%; 80% | 98%; 89%, with no election, on five cores | 102%; a collapse |
| Extra plans for a slow tenth of Kestrel | 250 | **301** | 301 |
| One contact with custody, in TLS | 5 Gbit/s | **3.9 to 4.05,** in three pairs | 1.1 |
| A download; from a site that lacks the product | 8; 5 Gbit/s | 9.5 to 11.3; **4.7** to 5.0 | 3.9; 1.5 |
| Compiling the kernels; at a second set-up | 45 s; none | 39 s on five cores; none | 165 s; all |
| `overfly up`: the tutorial; Kestrel | 5 s; 15 s | **7.3 to 8.0** on five cores; 11 on 32, once, and **21 to 27** on five | 8.5; 22 |
| The day in daylight without shared tiles: p95; refused | | 280.5 min; 2.7%, in a whole simulated day | 284 on `kestrel-flight`; 2.6% |
| The same with shared tiles | 150 min; 0.5% | **Not played to its end.** At hour 33, before the last changes to sharing, 44 were refused (0.5%), and the p95 of those delivered was already **200**. | |
| Its worst dawn with shared tiles: p95; refused | | **208;** 3 of 1,511. It was stopped early, and is unchecked. | 94 refused |
| That day with variation, and on two other maps | 180 min; 1% | **Not played.** | |
| The flood's orders missed; the other jobs' p95 | 2%; no worse | **14%;** 102 min. The check held. | 32% without `[ground]` |
| The first preview at p95, in a whole simulated day; the product's p95 | 25 min; no worse | 23.7; 63.1. The check held. | none; 63.5 |
| Refusals for capacity with an offer; offers admitted at once | 95%; 90% | 274 of 275 on paper; all, and 33 of 33 on real processes | 14% |
| A large order's dry run | within 25% | not measured again | 201 min quoted and 204 real, but three other orders missed |
| Everyday commands on Kestrel | under 2 s | 0.8 to 1.3 s on an idle Kestrel, in three runs each. **`opportunities` takes up to 2.1, `report` 2.6** and a first `order` 2.0. | |
| `overfly op try` | seconds | 2.4 to 2.8 s on a small scene, and 6 s on a part of a large one | |
| The month | 30 days, checked and flat | It ended, and all five promises held. **The check exits 1** for two jobs that were sent late, **sites gain 0.5 MB a day,** and no order was pooled. | 8 days; 2 MB a day |
| The fault check | holds | Five of nine runs on the last fixes held, 7102 among them. **Three broke only `no-crash`:** a site restarts when its stand-in is killed, as in 0.3.0, and the check does not know that message. One used the token of an ended start. | |
| New seeds of the swarm | 10,000 hold, but for known issues | **1,560 were played, shortly before the last fixes, and 9 failed.** None reported lost data. One is fixed, three met an error of the swarm, and five are known issues. | |
| Folders and backups of four releases | open whole | All five folders and three backups of `overfly up` did, with jobs under way. | |
| CI | passes, in 15 min | It passed at `d561d335`, in 15 min. The two runs before it, on an overloaded machine, each [failed one test](changed-tests.md#before-release-040). | 20 min |
| `make demo` from a fresh clone | 5 min | 4.5 min, with empty caches of its own | |
| The README; the manual | 900; 20,000 words | 840; 19,932 | 1,846; 18,217 |

## The main job's peak, in turn

`python -m benchmarks main_job --seed 4077 --checkout VERSION` on the reference fleet: four busy hours of a map that nothing was tuned on, under churn, at speed 120 on 32 cores that ran nothing else.
That map is more crowded than the reference day's, so every version waits longer on it. Each cell has three runs in their order, and `overfly check` passed on all twelve.

| | CPU, s | p95, min | speed | refused | failed | late |
|---|---|---|---|---|---|---|
| `a3a915ed` | 3,196, 2,836, 3,629 | 96.9, 94.7, 100.4 | 116, 117, **84** | 26, 25, 25 | none | none |
| `5a0973cd`, in turn with it | 2,360, 2,396, 2,974 | 92.7, 93.0, 99.5 | 120, 120, **104** | 28, 29, 28 | none | 0, 0, 1 |
| `eabe79d`, the first version | 2,200, 2,438, 1,920 | 159.8, 157.3, 157.0 | **110, 100, 113** | 9, 7, 8 | 2, 8, 1 | 38, 28, 33 |
| `4fe75eca`, in turn with it | 2,743, 2,346, 3,552 | 96.0, 91.1, 101.2 | 118, 120, **81** | 23, 29, 33 | none | 0, 0, 1 |

A run under speed 114 does not count by the benchmark's own rule, and those are bold. In the three slowest, other tenants held the machine's cores up for 870 to 2,070 s in all.
The first run of `a3a915ed` also spent 237 s on contact tables that it then had in its cache. So the fairest pair is the second, with **16% less CPU.** Today's code refuses about three more jobs of 2,088.
It takes no less CPU than the first version, which never held the speed, and waits 40% less.

## Whole days, simulated

Both were played at `ebe961c2` with seed 0, and `overfly check` held on both.

| | p50 / p95, min | refused, late, failed |
|---|---|---|
| the reference day with `--previews` | 37.3 / 63.1, and 7.5 / 23.7 for the first preview | 12, 0, 0 |
| `daylight.jsonl.gz` on `kestrel-real.toml` with `churn-48h.jsonl`, without `--pool` | 56.5 / 280.5 | 230, 13, 1 |

# Results of release 0.3.0

The reference day with its churn, by `overfly run --speed 120` at `054b10c0`, which lacks one later fix of one line. It is one run, and `overfly check` passed.
The 32 cores were not quiet: a large check, an installation and, for the last minutes, the tests ran beside it.

| latency p50 / p95 / p99, min | p95 of urgent jobs | refused, late, failed | speed | CPU | memory |
|---|--:|---|--:|--:|--:|
| 37.3 / 63.4 / 89.1 | 57.0 | 13, 0, 0 | 120 | 8,096 s | 11.5 GB |

That is 13% more CPU than [the run before](half-the-cost.md), on a quieter host. We did not tell the host's part from the code's.
Ten times Kestrel has [its own page](ten-times-on-real-processes.md#a-whole-day-simulated).

# Results of release 0.2.0

The reference day with its churn, by `overfly run --speed 120` at `46979328`. It is one run, on 32 cores that had no other work to speak of. `overfly check` passed.
The column for `e5623a60` is an earlier run on a quiet host, and the two were not made in turn.

| | `e5623a60` | `46979328` |
|---|--:|--:|
| latency p95, min | 67.7 | 64.3 |
| of urgent jobs | 63.2 | 63.5 |
| refused, late, failed | 13, 0, 0 | 11, 0, 0 |
| speed | 105 | 117 |
| CPU, s | 12,594 | 9,886 |
| memory, GB | 16 | 19.5 |

p50 was 37.6 min and p99 90.8. There were 247 overruns, and a plan took 30 ms at the median and 545 at p99. The only speed work between the two is [the governor's ceiling](governor-ceiling.md),
and on a slice that the host could bear the later code took more CPU, not less. So the gain here probably comes from less overload, or from another host. The rise in memory has not been traced.

# Results with one search, booked passes and moves

## The main job

The reference day with its churn, on real processes: `overfly run --speed 120`, and then `python -m benchmarks overload main --record`.
One run each, on 32 cores. `overfly check` passed on all.

| | `61180ed` | `a8ec50a`, on a busy host | `4ddab3b` with eight planner workers |
|---|---|---|---|
| latency p50 / p95 / p99, min | 37.6 / 67.8 / 91.6 | 38.1 / 64.9 / 88.2 | 37.2 / **62.9** / 87.2 |
| p95 of urgent jobs, of the largest | | 59.3, 75.5 | 59.9, 70.8 |
| refused, failed, late | 12, 0, 0 | 10, 0, 0 | 12, 0, 0 |
| planning p50 / p99, ms | 16.5 / 199 | 26.8 / 415 | 24.1 / 382 |
| speed | 120.0 | 115.2 | 120 |

The three busiest hours (`python -m benchmarks main_job`), old and new in turn on a machine that ran nothing else:

| | p95, min | p50, min | refused | planning p50, p99, ms, median run | CPU, s | speed |
|---|---|---|---|---|---|---|
| `8c9164f` | 73.5, 74.2, 73.6 | 41.8, 42.6, 42.1 | 3, 4, 3 | 16, 184 | 2,079, 1,997, 1,941 | 120, 120, 120 |
| `2c7845f` | 69.3, 69.7, 70.0 | 44.0, 44.4, 43.4 | 3, 2, 3 | 38, 522 | 2,688, 2,504, 2,455 | 102, 107, 106 |

**The new code did not hold speed 120 at the peak, so by the benchmark's own rule those three runs do not count.** Only 11 of the 32 cores
were busy, and small jobs waited 5 min longer than before, which points to the queue for the four planner workers. We had tuned the search in
simulation, where planning takes a modelled time, and so had not seen its cost. With eight workers the whole day held speed 120. These runs were not repeated
with them, and none was made against the baseline.

## Simulated days

Whole days at `00eba32`, with `python -m benchmarks overload main --workload day.jsonl.gz --seed N`. The check held on all, and no job failed.
Maps 31 to 33 were not used to choose these settings.

| day | `8c9164f`: p95, p99, urgent p95 | refused | now: p95, p99, urgent p95 | largest p95 | refused | TB |
|---|---|---|---|---|---|---|
| reference, churn seed 1 | 70.2, 92.0, 69.9 | 9 | 62.9, 84.9, 58.2 | 72.8 | 12 | 98 |
| seed 2 | 69.1, 90.9, 64.6 | 11 | 62.4, 88.1, 56.3 | 69.7 | 10 | 98 |
| seed 3 | 69.2, 93.0, 70.8 | 15 | 63.8, 87.1, 58.1 | 71.9 | 14 | 98 |
| `churn.jsonl` | | | 63.5, 87.7, 54.7 | 72.0 | 11 | 97 |
| no faults | | | 52.1, 72.4, 46.7 | 57.0 | 2 | 126 |
| map 31 | 82.2, inf, 81.3 | 125 | 79.1, inf, 66.1 | 103.0 | 124 | 101 |
| map 32 | 78.0, inf, 75.7 | 105 | 71.9, inf, 56.7 | 99.4 | 101 | 98 |
| map 33 | 76.5, 161.8, 68.6 | 83 | 72.3, 143.1, 53.9 | 88.9 | 79 | 100 |

A day without faults moves more data than one with churn, because link time is then priced low, and is spent to save latency.

## Fault checks

`python -m tests.swarm run` played 126,500 new seeds at `645d102`, none of them overloaded, and seven failed:

| seeds | what broke | |
|---|---|---|
| 21122418, 21204464 | a product was called delivered just after one of its two sites had lost its disk | both pass now |
| 21123350, 21084800 | promise 2: in a sparse fleet, a second copy took 3.2 and 4.8 hours to be made again | mended: see `custody.md` |
| 21231914, 21242253, 21244353 | the invariant that bounds repairs: seven plans for one fault | mended: see `repair.md` |

In the first, the leader had blamed that site for another job's setback three seconds before, and still counted its confirmation. Any blame now voids one.
The second is the same bug: the site lost its disk at 3,776.8 s, was blamed for another job at 3,810.2 s, and two deliveries followed within 0.6 s.
At `645d102` it passes with that fix alone. It also passes with `611ce19` alone, which lets the check allow for the write that was under way.
Of the overloaded seeds, 6 in 240 then broke promise 2, on sparse or slow fleets: see `custody.md`.

A client's record of some 850,000 calls under faults, on real processes and small fleets, showed no wrong answer. `python -m benchmarks fault_check` found none
either with seeds 9101 and 9102, but exited with 1, since on 8 cores its last faults struck after its last job. Its jobs and churn now go on until its faults
are over: seed 9101 on six busy cores took 989 jobs in place of 800, and held.

# Results, 5 January 2027

The reference day with its churn, on real processes at speed 120. It is one run of `61180ed`, on 32 cores that were shared with
light work. `overfly check` passed.

| | `34b49e4` | `61180ed` |
|---|---|---|
| latency p50 / p95 / p99, min | 37.7 / 67.4 / 92.6 | 37.6 / **67.8** / 91.6 |
| refused, failed, late | 13, 0, 1 | 12, 0, 0 |
| planning p50 / p99, ms | 13.0 / 183 | 16.5 / 199 |
| speed, start-up, memory | 120.0, 23 s, 8.0 GB | 120.0, 43 s, 10.7 GB |

Two single runs on a shared machine say little about cost. So here are two busy hours on real processes, old and new in turn, on a
machine that ran nothing else (`python -m benchmarks main_job --from-hour 13.5 --hours 1.5 --lead-in-hours 0.5`):

| | p95, min | refused | planning p99, ms | CPU, s | memory, GB |
|---|---|---|---|---|---|
| `1170729` | 71.7, 70.7, 73.0 | 0, 0, 0 | 195, 188, 196 | 1,083, 1,016, 990 | 8.4, 7.1, 7.1 |
| `d6f87d5` | 71.2, 70.7, 70.9 | 1, 1, 1 | 202, 167, 207 | 1,252, 1,148, 1,196 | 9.3, 7.6, 7.6 |

The latency is the same, for 18% more processor time and 7% more memory. Part of that time was the sites asking etcd for its status
through TLS, which has since been cut (`rpc.md`); we did not repeat these runs. We did not find why one job was refused, since the
records were not kept. Over the whole day no more are refused than before.

# Results, 4 January 2027

One run each, unless it says otherwise, and all of `34b49e4`. `overfly check` passed on every run that finished. The commands
are `overfly run --speed 120` and `overfly simulate`, with `--fleet`, `--workload`, `--faults` and `--out`.

## The main job

The reference day with its churn, on real processes. The 32 cores were shared with tests.

| | |
|---|---|
| wait p50 / p95 / p99 | 37.7 / **67.4** / 92.6 min |
| p95 by captures: 1, 2 to 4, 5 to 8, 9 or more | 30.9, 46.9, 64.4, 79.0 min |
| p95 of urgent jobs, of routine ones | 66.0, 67.5 min |
| refused, failed, late | 13, 0, 1 |
| executions per step | 1.01 |
| moved | 104 TB, 1.21 times the simulated day without faults |
| exposure p95 | 34.7 min; all stores empty at the end |
| second copies made again | 311, in 6.5 min at p50, 17.1 at p95 and 30.3 at most |
| saved outputs that lost every copy | 2, not traced. Those traced in a simulation had both holders erased (`custody.md`) |
| planning p50 / p99 | 13.0 / 183 ms |
| speed, start-up, memory | 120.0, 23 s, 8.0 GB |

| the same day, earlier | wait p50 / p95 / p99 | refused, late | planning p50 / p99 | speed |
|---|---|---|---|---|
| `337691d`, on a busier host | 37.7 / 68.7 / 93.5 | 13, 0 | 16.1 / 236 | 120.0 |
| `7ea2d40`, before `slots.md`, `storage.md` and `overload.md` | 39.0 / 74.0 / 102.2 | 11, 3 | 12.9 / 136 | 120.0 |
| `ce80080` | 38.9 / 73.6 / 101.3 | 12, 0 | 11.4 / 126 | 120.0 |
| `817b1b6` | 38.9 / 73.6 / 104.2 | 10, 1 | 13.2 / 136 | 120.0 |
| `08333b3`, on a busier host | 39.3 / 74.2 / 102.8 | 9, 0 | 18.9 / 214 | 120.0 |
| `93492b1`, before `guards.md` and `the-tail-under-churn.md` | 41.7 / 84.1 / 120.0 | 12, 5 | 18.1 / 165 | 114.4 |

The day's three busiest hours (`python -m benchmarks main_job`), old and new in turn on a machine that ran nothing else:

| | p95, min | refused | planning p99, ms |
|---|---|---|---|
| `69b3f31` | 79.5, 77.7, 80.0 | 0, 0, 0 | 136, 145, 116 |
| now | 72.7, 74.7, 73.5 | 3, 3, 2 | 190, 159, 176 |

## Other real runs

| | wait p50 / p95 / p99, min | refused, failed, late | also |
|---|---|---|---|
| no faults, `--speed 300`, which it reached | 37.5 / 63.4 / 80.9 | 8, 0, 0 | 348 s; 73 jobs re-planned, after 249 overruns |
| leader killed at 14:00, hours 13.5 to 15 | 39.2 / 62.4 / 73.4 | 0, 0, 0 | |
| eleven machines, with power cuts and partitions | 47.2 / 105.3 / inf | 41, 0, 1 | `elections.md` |

The leader's run is
`python -m benchmarks main_job --workload day.jsonl.gz --faults examples/faults/leader-killed.jsonl --from-hour 13.5 --hours 1.5`.

## Simulated days

Times are minutes. No job failed in any. Seeds 1401 and 1402 are other maps of demand, from `overfly generate`, and were not
used in tuning.

| day | wait p50 / p95 / p99 | p95 by captures | urgent, routine p95 | refused, late | exposure p95 | TB |
|---|---|---|---|---|---|---|
| reference, no faults | 35.2 / 59.3 / 77.0 | 30.1, 41.9, 56.5, 66.1 | 57.4, 59.3 | 7, 0 | 34.7 | 86 |
| with `misses.jsonl` | 35.1 / 60.5 / 76.9 | 27.9, 42.2, 57.4, 67.6 | 57.4, 60.6 | 7, 0 | 34.5 | 87 |
| a plane of ten reboots at 14:00 | 35.1 / 59.6 / 77.3 | 30.2, 42.1, 56.7, 67.2 | 56.0, 59.7 | 7, 0 | 34.5 | 86 |
| `day-double`, no faults | 48.0 / 81.9 / inf | 46.5, 61.8, 77.9, 101.1 | 72.4, 82.4 | 283, 0 | 49.0 | 199 |
| three times the load, for 8 h | 60.5 / inf / inf | 62.7, 79.2, 162.1, inf | 88.7, inf | 506, 0 | 55.2 | 103 |
| seed 1401, no faults | 38.0 / 77.0 / inf | 46.4, 61.5, 76.1, 113.8 | 66.0, 77.9 | 136, 0 | 36.3 | 88 |
| seed 1401, 5% churn | 41.1 / 90.8 / inf | 49.1, 64.2, 86.0, 135.5 | 77.1, 91.6 | 150, 3 | 37.3 | 108 |
| seed 1402, no faults | 36.1 / 70.6 / inf | 42.1, 59.2, 70.6, 160.1 | 64.4, 70.8 | 156, 0 | 34.6 | 86 |
| seed 1402, 5% churn | 38.5 / 83.5 / inf | 44.8, 62.8, 79.8, 169.7 | 79.0, 84.3 | 180, 3 | 34.8 | 105 |

At three times the load a refusal took 11 mission seconds at most. A missed window re-planned 0.69 jobs, and the check counts
two jobs as not depending on a miss; they were not traced (`repair.md` has earlier ones).

Hours 12 to 14 of the reference day at 20% churn, after an hour's lead-in, had waits of 59.8 / 150.0 / 226.8 min, with 9 refused,
19 late and none failed. But two harder whole days still jam at their peak, and were stopped unfinished and **not checked**:
see the end of `overload.md`.

## Fault checks

`python -m tests.swarm run --seeds 10000` had no failure. `python -m benchmarks fault_check` held with seeds 31 and 33, and with
32, 34 and 38 and `parts`. So did three runs of bursts and raced keys while leaders were killed, paused, cut off and erased.

## Targets missed

- The aims of 60 min with churn and 50 without, and of 24,000 jobs with churn. `the-tail-under-churn.md` has what was tried.
- A simulated day in 5 min: it took 9.3 and 10.6 on virtual machines, and 6.1 to 6.8 on a quicker host before the slots.
- Urgent jobs at 0.75 of routine: 0.98 with churn, 0.97 without.
- At most 1% refused on other maps: 1.5 to 2.0%. On such maps the hottest place gets more captures than its cameras can take.
- No job re-planned that did not depend on a missed window: the check counts two.
- At ten times Kestrel, a median plan of at most twice Kestrel's: 2.4 times in one run, and 1.5 in the next.

## After variation, ground processing and flight limits

The three busiest hours on real processes, `094abe9` and `4b75acf` in turn on a machine that ran nothing else. The check held on all six.

| | p95, min | refused | planning p50, ms | CPU, s | speed, of 120 |
|---|---|---|---|---|---|
| `094abe9` | 66.9, 66.6, 68.7 | 2, 2, 4 | 45, 42, 41 | 3,102, 2,996, 2,886 | 116.9, 118.4, 117.8 |
| `4b75acf` | 70.4, 66.8, 66.9 | 2, 3, 2 | 47, 43, 45 | 3,233, 2,874, 2,896 | 113.9, 118.5, 117.3 |

The first new run was too slow to count. There is no clear difference, except that the new code took a fifth more memory in each pair. Neither has speed to spare at the peak.
The whole main job was simulated, with a p95 of 62.4 min and 11 refusals at `7e066b6`, and has not been run again on real processes.

The swarm played 179,760 new ordinary seeds: 26,880 at `d4dd9b3`, 64,560 at `7e066b6` and 88,320 at `bb6d2f2`. Six failed.

| seeds | what broke | |
|---|---|---|
| 22115090 | promise 5: a new leader did not know which station had lost a command of an earlier revision | mended: those carriers are now in the records |
| 24104487, 24352522 | promise 5: on old news of an outage, a plan that would have held was given up for a late one | mended: such a repair must be on time |
| 23816069 | promise 2: a product's piece was on one site for 2.05 hours while messages were being lost | mended: stations forward again every half hour, and not every hour |
| 23104355 | promise 1: a product had one copy for 3.4 hours | open; it passes now, but only because the run has changed |
| 23006594 | the invariant that bounds repairs: seven plans for one fault | open, and not traced |

In 23104355 the fleet has one control site and two other stations. For two of those hours both were down, which the check does not allow for. In the 84 minutes before, messages were
being lost, and the scrubber came to that product only once. We guessed that it had passed over a station which was unheard for a moment, and a rule for that changed nothing.

Of some 9,000 seeds with overload, variation, ground processors, flight limits or cloud, these remain. 60710227 and 45710135 broke the bound on repairs, and have
[since been traced](bugs/two-seeds-broke-the-bound-on-repairs.md). In 60710325 a job that waits for daylight was admitted late, after an outage, and began only after the run's limit.

An independent client and judge, written from the contract, recorded 631,000 calls under 882 faults in 15 runs on real processes, the last and shortest at `b480224`. No promise was broken.
They found that a satellite sent pieces which it had released, which is mended.

# Whole days in each setting, and other designs

The reference fleet, Kestrel, has 480 satellites and 14 stations, and gets 9,000 jobs of 5 to 40 steps a day. A job's
latency runs from submission to a product on two ground disks, and a job that is not delivered counts as infinite. Under
5% churn, one satellite in twenty reboots or drops out each hour. `overfly check` passed on each of these.

These jobs ask for no daylight, so every figure here but one is of captures by night as well as by day. An order asks for daylight
unless it says otherwise, and starts at the next one. With a limit on cloud it may [take days](light-and-cloud.md).

| one day | how | latency p50 / p95 / p99, min | refused | failed | late |
|---|---|---|---|---|---|
| **5% churn** | 494 nodes on real processes, beside some tests, speed 119, at `d69e6a0a` | 37.8 / **63.9** / 89.9 | 12 | 0 | 0 |
| 5% churn | real processes, on a shared host with a load average near 100, speed 97, at `f5af7489` | 39.8 / 70.1 / 97.2 | 14 | 0 | 0 |
| 5% churn | real processes, speed 120, at `d80a7040` | 37.1 / 63.1 / 85.7 | 13 | 0 | 0 |
| 5% churn | simulated, at `ececc37` | 37.6 / 63.0 / 87.3 | 13 | 0 | 0 |
| no faults | simulated, as of `5c3985c` | 32.9 / 52.3 / 71.4 | 4 | 0 | 0 |
| 5% churn, with steps, outputs and links that [vary](learning.md) by 10 to 30% | real processes, speed 75, at `d5aeb95` | 45.5 / 78.3 / 107.7 | 14 | 0 | 1 |
| 5% churn, with [processors on the ground](finishing-on-the-ground.md) | simulated, as of `1f8994e` | 32.0 / 51.1 / 71.7 | 9 | 0 | 0 |
| | real processes on a shared host, speed 59, at `ecbdffeb` | 34.3 / 163.2 / inf | 433 | 0 | 6 |
| 5% churn, with [slews and batteries](flight-limits.md), and 8,511 jobs that ask for daylight | simulated, at `b5c31896` | 64.8 / 284.0 / inf | 224 | 2 | 27 |
| 5% churn, the best and worst of three other maps of demand | simulated, at `00eba32` | 38.1 / 71.9 / inf | 101 | 0 | 2 |
| | | 38.9 / 79.1 / inf | 124 | 0 | 2 |
| 5% churn and twice the jobs | real processes, speed 50, at `0e2fef5` | 57.3 / 123.1 / inf | 339 | 0 | 26 |
| 20% churn, the worst of three | simulated, at `53ff74e` | 57.4 / 164.4 / inf | 93 | 1 | 241 |

Each is one run, the real ones on 32 cores. "As of" names the commit that recorded a figure, where the one that was run is not known.
All but the first two, and those at `ecbdffeb` and `b5c31896`, are from before the [fixes of many bugs](what-the-fixes-cost.md), some of which refuse more jobs when the load is high or many wait for daylight.
The first took 7,200 s of CPU and 11.4 GB, and its urgent jobs had a p95 of 56.3 minutes.

More load gives more deliveries. Past capacity, jobs are refused at once and told when to come back. These are simulated days
with 5% churn at `53ff74e` and `1929621`, on which no job failed: see [overload.md](overload.md).

![Jobs delivered against jobs submitted in a day](../docs/images/load.svg)

Against the usual designs, on the same fleet, contacts and jobs, without faults. This is of `1170729`, before the present planner:

| design | how it was run | latency p50 / p95, min | within 3 h | moved |
|---|---|---|---|---|
| Overfly | its own node code, simulated | 35.2 / 59.3 | 99.9% | 86 TB |
| contact graph routing as in ION, with Overfly's placement | an event-by-event model, no second copies | 37.5 / 79.7 | 99.9% | 73 TB |
| contact graph routing as in ION, steps where the data is | the same model | 46.3 / 122.1 | 99.9% | 57 TB |
| all raw captures down, refusing late jobs | reserved on paper, processing instant | 180.0 / inf | 71% | 328 TB |

![Share of jobs delivered against latency, for each design](../docs/images/alternatives.svg)

Most of Overfly's lead over contact graph routing comes from placement, that is, from choosing which satellites capture
and process. That gives two thirds of the gain at p95, and reserving the links and processors gives the other third.
Contact graph routing moves less data, and on a quiet fleet sending raw captures down is the quickest of all:
see [alternatives.md](alternatives.md).

# Figures behind the limits

- With 80 ms between control sites, a change of leader stopped admission for 3 to 8 s (at `34b49e4`).
- Over very popular places, up to 2% of all jobs waited or were refused because the cameras were full (at `34b49e4`).
- Where steps varied by half their time or so, p95 was 1.5 times that of a fleet that was merely as slow on average (as of `4b75acf`).
