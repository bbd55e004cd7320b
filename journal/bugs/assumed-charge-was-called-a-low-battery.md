# After a host was replaced, jobs were refused for low batteries that were not low

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** The host of 12 satellites with weak arrays was started on an empty folder. For over an hour the idle cluster refused 10 to 12 of 12 quotes, since "the batteries have too little energy left".

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** A satellite that has lost its gauge reports the worst charge that it could have, and ground control took a report for a measurement.
Its [better report from before](lost-gauge-outran-the-slack.md) came back only with a command, and a refused job causes none.

**Fix.** When the leader hears of a satellite's new start, it sends that report back by itself, and the satellite answers with its better charge. In a simulated cluster 12 of 12 jobs are then admitted, where none was.

A new leader has no such report. So in a cluster, for eight hours after any satellite's start, a refusal for energy says that the low charge may be only assumed, why, and that it may help to try again later.
At first it said to try again. A tester of this fix got that advice for a job that can never fit, after one satellite's plain reboot.

**Test.** `test_an_idle_cluster_admits_jobs_though_its_satellites_have_lost_their_gauges` and `test_a_refusal_for_a_charge_that_was_reported_after_a_restart_says_that_it_may_be_assumed`.

**Cost.** One small telecommand, and its answer, for each restart of a satellite with a battery in a cluster. It is sent once. If it is lost, or the leader is new, those jobs are still refused. Telemetry does not tell an assumed charge from a known one, so a battery that really is low gets the same words in those hours.
