# A job lost its energy or its turn to a host that had been down just before it came

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (the rest of B11). A host that starts cannot tell its gauges from those of a restored folder, so its satellites assume the worst of the time
since. Ground control booked a job before it had heard so, the satellite refused the capture, and the job was late.

**Found by.** The review at `3e71279`.

| case | fix |
|---|---|
| The camera may point anywhere. | No capture is booked within the longest turn from now. Any restart that ground control has not heard of is over by then, so it no longer keeps track of restarts for that. |
| A satellite with a job, but out of touch, took itself to have worked flat out. | Its gauge lists the slots that it has been commanded. Until its next contact it can have drawn only those and the margin, now that [slow steps keep to it](slow-step-took-energy.md). |
| The whole fleet has restarted, as under `overfly up`. | A leader whose sites have all restarted takes each satellite to have worked flat out since the records last told of the batteries, and asks each for its charge. So does one that has no such record. |

**Tests.** In `tests/simulation/test_untouched_jobs.py`, those that call `restart_hosts`, and `test_an_old_gauge_of_a_satellite_out_of_touch_allows_for_all_that_it_was_commanded`.
Two tests in `tests/planning/test_flight.py` told the planner of a restart, and now ask the same of it without being told.

**Cost.** A capture is at least the longest turn away, which on Kestrel is 102 s and in the swarm's slowest fleet 740 s. After a restart of all sites, less is booked in the shadow until
the satellites have answered. A gauge has one more field, and one without it is read as before. [The other page](slow-step-took-energy.md) has figures for both fixes.

## A host that was down while its satellite had contacts

A satellite that had a crosslink, or could have had a booked pass, while its host was down may have been given any work meanwhile, for all that it knows. So may one whose gauge is lost.
If it has missed no pass, and the sites have stayed up, a job could be booked on it in the minutes before its first telemetry comes down.

The satellite cannot close that alone. A host that was down for ten minutes, and one that worked for ten minutes and then came back from a snapshot, start with the same bytes.
Nor can ground control wait for news of which it does not know. These were worked through, and not kept:

| option | why not |
|---|---|
| sync the gauge, and trust a file that is not a copy | a snapshot of the volume is no copy, and would take a battery under its reserve |
| commands tell the satellite how deep its battery can be | the reserve would then rest on the records being whole. They are not after a restore, which restarts every host. Nor do they have a slot that was withdrawn without the satellite hearing of it |
| commands list all that the satellite has been sent lately, withdrawn or not | this would narrow the case, and not close it. Only a leader that has led all that time knows the list, and a satellite without a gauge also needs its charge |
| always book as if the satellite were unsure | it would then have just enough for its standing contacts until sunrise. So every fleet with batteries would do nothing in its present eclipse, whatever its hosts do |

**Fix.** Ground control keeps slack. It plans a new job as if each satellite had been down since it last reported its charge, and so took itself to have worked flat out. To keep that
time short, satellites report their charge every five minutes. Both are done only in a fleet on several hosts, since on one host the sites restart too, and know it.
At first it counted addresses, so hosts that shared one kept no slack, as a tester saw in the code: `test_hosts_that_share_an_address_are_still_a_cluster`.
What a satellite assumes has not changed, so the reserve is as safe as it was.

**Test.** `test_a_job_finds_its_energy_though_a_host_was_down_while_its_satellite_had_crosslinks` and the one after it.

**Cost.** One more message from each satellite every five minutes, whose load on a real cluster was not measured. Less is booked in the shadow, and a job may be refused for energy that is only kept as slack.
A new leader books less until the satellites have reported to it. These are simulated, one run each:

| | 117 jobs of half an hour on `kestrel-flight.toml`: p50, p95, refused | of 10 jobs due in an hour, an idle fleet with weak arrays admits | 24 seeds from 55,000,000: admitted of 436, late |
|---|---|---|---|
| no slack | 28.3, 43.8, 0 | 8 | 403, 15 |
| slack, without the reports | 62.1, 140.7, 2 | 0 | 398, 17 |
| slack and reports, which was kept | 29.8, 52.6, 0 | 8 | 402, 18 |
| slack for a lost gauge, in repairs too, where reports cannot help | 77.5, 132.1, 4 | not run | 385, 18 |

The first two columns of the third row are from a draft, which took any word from a satellite for a report.

**What the slack does not cover.** A gauge that is lost, or is older than the last report, made a satellite assume more than the slack. On a fleet with weak arrays, most jobs that were booked just then
were late, which took [another fix](lost-gauge-outran-the-slack.md). And a repair may book the slack, since a job must not fail for it. The last row shows what more slack for both would have cost.

A job that loses its energy so is told the truth. Its `battery_low` event, and so `overfly explain`, names the restart and its time, for which a gauge has the new field `unsure_s`:
`test_a_job_that_loses_its_energy_to_a_host_s_restart_is_named_for_that_before_it_is_late`, which keeps no slack.
