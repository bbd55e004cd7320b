# A job failed while its product waited at the end of a detour

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed.** The sites were paused, so a satellite landed its product at a station that was not in the plan. That station then fell silent, and the copies in orbit
were lost. The job failed an hour or two after its deadline, not four, and its reason named no station. The station was back in time, with the whole product.

**Found by.** A tester of [an earlier fix](product-deleted-after-an-outage.md), on real processes.

**Cause.** A leader waited only for the silent stations that had reported the product, or that a plan had sent it to. A detour can end at any station, and is taken just when no leader can hear of it.

**Fix.** If the product may have been made, every silent station may have it. The list of planned stations is gone.

**Test.** `test_a_product_that_silent_stations_may_have_keeps_its_job_for_the_grace_and_no_longer` in `tests/ground/jobs/test_giving_up.py`. It has a new row for a station that is in no plan.
Its row for a silent site had that job fail after an hour, which was the same mistake, since a site has antennas too.

**Cost.** While any station is silent, a job that is beyond repair but may have made its product fails four hours after its deadline, and not one. Its reason names those stations.
