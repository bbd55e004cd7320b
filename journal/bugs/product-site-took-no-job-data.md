# Jobs failed because one product site sent heartbeats but took no job data

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** One of three sites received no packet over 1,400 bytes. Of 8 jobs, 6 failed four hours after their deadline, with their products whole at the leader. The third site was never sent a byte.

**Found by.** A tester of faults at the control sites, on real processes.

**Cause.** A site is chosen for a product on its heartbeats alone. The only [other site that was ever tried](product-sites-did-not-hear-a-station.md) was the leader, which adds nothing if it is one of the two.

**Fix.** If no site gains a piece for twice the time after which the leader is named, each other site is named in turn, one for each such span.

**Test.** `test_a_product_is_delivered_though_only_the_leader_and_one_other_site_can_take_it`.
At first the fix raised an error in the leader for a product whose wait had no start yet. These catch that:
`test_a_mere_change_of_leader_keeps_a_job_past_its_grace_only_while_the_next_one_listens` and
`test_a_job_that_is_held_up_before_admission_and_again_by_all_sites_is_named_for_both`.

**Cost.** Such a product waits at least 10 s of wall time, and with `[ground]` at least 1,200 s of mission time. A product that is only stuck in a long queue may be sent to more sites than it needs.
With `[ground]` those copies take only idle time on the lines. That has not been measured on an overloaded day.
