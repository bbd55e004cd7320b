# The advice to put old folders back lost the newer products

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** Two sites' old folders were put back as a refused `accept-loss` advised: "once the fleet serves, one site at a time".
The fleet served before the first had fetched its share, so the 12 products that only those two sites had were lost.

**Found by.** A tester of [an earlier fix](advice-removed-a-last-copy.md), on real processes.

**Cause.** To put a folder back is to replace a site, and the advice left out the rule for that.

**Fix.** The refusal and the guide say to keep the folder that is replaced, and to wait before each site until `/readyz` answers 200 at all.

**Test.** `test_a_refusal_says_to_bring_the_fleet_s_own_old_folder_back_since_it_may_have_a_last_copy`.

**Cost.** The operator waits for each site to fetch its share.
