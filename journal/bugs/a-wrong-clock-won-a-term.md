# With a site down, a leader whose clock had stepped ahead elected itself again

**Mechanism.** Clocks. **Harm.** Wrong answer.

**Found by.** Independent testing of the core (model-run), on real processes at `8b220018`.

**How it showed.** One of three sites was down, and the leader's wall clock stepped two days ahead. It resigned, won the next term, and failed every open job as overdue.

**Cause.** The election took a clock for right unless half of all sites were heard to differ from it, so the site that was down [vouched for it](silent-sites-vouched-for-a-wrong-clock.md).
The healthy site had shut the leader out, but that takes three seconds to show, and until then it counted towards the majority.

**Fix.** A site stands only if most sites are heard, and agree with its clock. For five wall seconds after a start or a step,
a site that seems further behind than clocks may differ does not count either, since it may have shut this one out.

**Tests.** `test_sites_that_are_down_do_not_help_a_leader_whose_clock_is_ahead_to_a_new_term`. `test_a_bare_majority_whose_clocks_agree_soon_has_a_leader_again` guards the other side.

**Cost.** A site that has just started or woken waits for the others' heartbeats before it stands. With one of three sites down and another's clock wrong, no site is elected.

**A second fix.** Independent testing of the first (model-run) ran a sitting leader's clock 2.6 times too fast, with one site down. There was no step, so it kept its term and failed every job.
A leader now resigns if any site's clock differs from its own and no majority agrees with it. See `test_the_leader_of_a_bare_majority_resigns_once_its_clock_has_drifted_far`.
