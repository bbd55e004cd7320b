# A site served on a clock that stood

**Mechanism.** Clocks. **Harm.** Other broken promise.

**How it showed.** The leader's wall clock was set back by 15 s. A job got a start three mission seconds before it was sent, the mission time
went back between sites, and `/servingz` stayed 200.

**Found by.** The fault check, seed 11103, on real processes.

**Cause.** Mission time stands until the wall clock has caught up. Every timeout of a site is in mission time, so nothing that it had heard grew old.
It went on leading, or passing jobs to its leader with the time at which its clock had stopped.

**Fix.** The shared clock says at what time it has last stood for a step back of over two mission seconds. Nothing that a station heard until then counts as recent.
So it hears no leader, and afterwards it is as if it had been paused. A leader resigns. A site neither stands for election nor tells the time until it has
compared clocks with the others, nor while it is far behind most of them. Statuses and products need no leader, and are still served.

**Tests.** `test_a_site_whose_clock_is_set_back_gives_no_job_a_start_that_has_passed` and `test_the_clock_tells_every_process_that_it_stands_for_a_step_back`.

**Cost.** Such a step at the leader's host costs an election, even if every host takes it together.
