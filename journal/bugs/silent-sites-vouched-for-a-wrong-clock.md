# Silent sites vouched for a wrong clock

**Mechanism.** Clocks. **Harm.** Wrong answer.

**Found by.** Independent testing of the core (model-run), on real processes.

**How it showed.** With one of three sites down, a step of two days at the clerk's host used up 49 periods of an hourly standing order. And a clerk that was
13 s ahead kept its duty, though the other sites had shut it out, so no order was submitted anywhere.

**Cause.** A site took its clock for right unless half of all sites were heard to differ from it by 20 s. Sites that were down, or had shut it out, counted as agreeing.

**Fix.** A site tells the time, and [dates anything](wrong-clocks-decided-and-dated.md), only while most sites are in touch with it and agree. A desk that is told
no time opens no period, and loses the clerk's duty.

**Test.** `test_a_site_tells_the_time_only_while_most_sites_are_heard_to_agree`.

**Cost.** A site that is cut off from most others answers 503 to `/v1/fleet/clock`, even if its clock is right.
