# A job lost its energy or its turn to a host that had been down just before it came

**How it showed** (the rest of B11). A host that starts cannot tell its gauges from those of a restored folder, so its satellites assume the worst of the time
since. Ground control booked a job before it had heard so, the satellite refused the capture, and the job was late.

**Found by.** The review at `3e71279`.

| case | fix |
|---|---|
| The camera may point anywhere. | No capture is booked within the longest turn from now. Any restart that ground control has not heard of is over by then, so it no longer keeps track of restarts for that. |
| A satellite with a job, but out of touch, took itself to have worked flat out. | Its gauge lists the slots that it has been commanded. Until its next contact it can have drawn only those and the margin, now that [slow steps keep to it](bug-slow-step-took-energy.md). |
| The whole fleet has restarted, as under `overfly up`. | A leader whose sites have all restarted takes each satellite to have worked flat out since the records last told of the batteries, and asks each for its charge. So does one that has no such record. |

**Tests.** In `tests/simulation/test_untouched_jobs.py`, those that call `restart_hosts`, and `test_an_old_gauge_of_a_satellite_out_of_touch_allows_for_all_that_it_was_commanded`.
Two tests in `tests/planning/test_flight.py` told the planner of a restart, and now ask the same of it without being told.

**Cost.** A capture is at least the longest turn away, which on Kestrel is 102 s and in the swarm's slowest fleet 740 s. After a restart of all sites, less is booked in the shadow until
the satellites have answered. A gauge has one more field, and one without it is read as before. [The other page](bug-slow-step-took-energy.md) has figures for both fixes.

## Still open

A satellite that had a crosslink, or could have had a booked pass, while its host was down may have been given any work meanwhile, for all that it knows. So may one whose gauge is lost.
If it has missed no pass, and the sites have stayed up, a job can be booked on it in the minutes before its first telemetry comes down.

The satellite cannot close that alone. A host that was down for ten minutes, and one that worked for ten minutes and then came back from a snapshot, start with the same bytes.
Nor can ground control wait for news of which it does not know. These were worked through, and not built:

| option | why not |
|---|---|
| sync the gauge, and trust a file that is not a copy | a snapshot of the volume is no copy, and would take a battery under its reserve |
| commands tell the satellite how deep its battery can be | the reserve would then rest on the records being whole. They are not after a restore, which restarts every host. Nor do they have a slot that was withdrawn without the satellite hearing of it |
| commands list all that the satellite has been sent lately, withdrawn or not | this would narrow the case, and not close it. Only a leader that has led all that time knows the list, and a satellite without a gauge also needs its charge |
| always book as if the satellite were unsure | it would then have just enough for its standing contacts until sunrise. So every fleet with batteries would do nothing in its present eclipse, whatever its hosts do |

Such a job is at least told the truth. Its `battery_low` event, and so `overfly explain`, names the restart and its time, for which a gauge has the new field `unsure_s`:
`test_a_job_that_loses_its_energy_to_a_host_s_restart_is_named_for_that_before_it_is_late`. The check still calls it late with no excuse, since the fault was over before the booking.

This does not prove that no fix exists. One would have to keep every command in the records, and let the reserve rest on them. The reserve is kept in every case now. `test_a_job_finds_its_energy_though_a_host_was_down_while_its_satellite_had_crosslinks` shows what is left.
