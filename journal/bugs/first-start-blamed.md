# A cluster's first start was logged as holding up admissions

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed** (B6). `admission_held_up` named a plain station, which no client calls. It was also logged once in a cluster without faults.

**Found by.** The review at `3e71279`.

**Cause.** With one control site, plain stations counted as product sites, and so as sites that a client waits for. And a cluster's
clock runs before its sites start, so each took its own start, and every other's, for a restart.

**Fix.** Fleets with one control site are now refused, so only control sites can be named. The case that first showed this
used such a fleet, and can no longer be set up. The driver tells a site when its fleet is new. That site forgets what came before
the first leader, and does not take another's first heartbeat for a restart.

**Tests.** `tests/ground/test_first_try.py`. `test_a_station_that_serves_no_clients_holds_up_no_admission` is the first case on a fleet
with three sites, where it never failed.

**Cost.** A client that calls a new fleet before it has had a leader waits for that with no event.

**A real restart was forgotten too,** if it came before the first leader. A site that sees another restart no longer takes its fleet for new:
`test_a_site_that_restarts_before_the_first_leader_is_named`. So was a pause: with all sites paused from time 0, `overfly run` delivered a job
1,057 s late and logged nothing. A site that has been paused now forgets nothing, and neither does any of `run` or `up`, whose clock waits for them:
`test_a_site_that_is_paused_before_the_first_leader_is_named`.

**So were a partition, and a site's own restart.** A fleet's first start is now forgotten only if nothing has disturbed it. A site that falls silent and
comes back disturbs it, and so does one that is first heard when both have been up for three seconds of wall time. A site notes its first start in its
marker, so that it knows a second one. Whoever knows of a disturbance says so in its heartbeats, which have one more field for that, since another site may lead:
`test_sites_that_are_cut_off_before_the_first_leader_are_named`, and the three tests after it. After a disturbance, sites that only started late may be named too.

**A site that only told of a disturbance was named for it,** however long after the start, as a tester of this fix saw by reading. Once the fleet has a leader, such word from
a known site names nobody: `test_a_site_that_only_tells_of_a_fault_after_the_first_start_is_not_named`.
