# Jobs failed because their products landed on a station that could send no job data

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** One of three sites could send no packet over 1,400 bytes. The 3 of 7 jobs whose products landed there failed four hours after their deadline.
In the simulator a plain station did the same.

**Found by.** A tester of [an earlier fix](product-site-took-no-job-data.md), on real processes.

**Cause.** Without `[ground]`, a product that stations reported was only waited for. Its plan was never reviewed again.

**Fix.** If no site gains a piece for an hour, and for 20 s of wall time, each station that alone has a piece is *stranded*. The job is repaired without those stations.
Their copy is still asked for and may still be delivered, so a repair that finds no plan does not end the job. Simply not counting the product as on the ground
also passed the test, but could have failed a job whose station was about to recover.

**Test.** `test_a_product_is_delivered_though_it_lands_where_no_job_data_can_be_sent`.

**Cost.** Such a job loses at least that hour, and may be captured again. Each job, and each new leader, finds the station out for itself.

**With `[ground]` such jobs still failed,** 11 of 16 in one run, since each repair booked the same line out of that station. A tester of this fix found that on real processes. The rule now holds there too, once the job
has had a repair: `test_a_product_is_delivered_though_the_station_that_made_it_can_send_no_job_data`. A repaired job whose product only waits an hour for a full line may be repaired once more in vain.
