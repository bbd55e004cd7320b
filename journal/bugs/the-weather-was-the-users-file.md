# Nodes read the user's own GRIB file

**Mechanism.** Schedules and outages. **Harm.** Security hole, crash or hang.

**How it showed.** The file was moved while a fleet was up. An admitted job failed, jobs with a limit on cloud were refused, and a satellite that rebooted never started again.
A newer file in its place changed the weather without a word.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** The fixes for [a scene that vanished](a-scene-that-vanished.md) and for [one that kept nodes from starting](scene-kept-nodes-from-starting.md) left out the weather.

**Fix.** It is treated like a scene. `up`, `run` and `simulate` give their nodes a copy, and only a fleet's start judges it. If a node cannot read its copy, it starts all the same,
and the capture fails with an error that may pass, so it is tried again. A planner that cannot read it plans as if there were no forecast.

**Test.** `test_a_grib_file_that_has_gone_breaks_no_promise`, `test_a_node_starts_and_plans_without_its_grib_file_and_uses_it_once_it_is_back`, and on real processes `test_jobs_need_no_scene_of_the_users_once_it_has_started`.

**Cost.** `run` and `simulate` copy the file once more.
