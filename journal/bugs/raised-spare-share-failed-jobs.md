# Raising `spare_storage_share` failed jobs that were nearly done

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A job had booked 19,530 MB of a store of 22,000. The fleet was restarted with a share of 0.15 in place of 0.1, when only a small mosaic was left to make. Every repair was refused, and the job failed.
So it did with no tuning at all, once the fleet had learned that outputs were 5% over their figure.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A repair was held to admission's test of the whole job's largest need, whatever had been done already.

**Fix.** A repair is searched for if that need fits a whole store, or the product is made. It books only what is left to do.
If there is none, as when the job must begin again, it is searched for once more with the spare share open to it.

**Test.** `test_a_repair_needs_no_room_for_what_is_done_though_the_job_would_no_longer_fit`, `test_a_job_that_must_begin_again_may_use_spare_storage_if_it_no_longer_fits_without`,
`test_a_repair_may_book_the_spare_share_for_a_job_that_has_outgrown_the_rest`.

**The reason could be untrue,** as a tester of this fix saw by reading: a job that lacked only a way down was told that it was too large.
It now gets the search's own reason: `test_a_product_that_is_made_and_has_no_way_down_is_not_refused_for_the_size_of_its_job`.

**Cost.** Searches that may be in vain. A satellite that such a job fills has less room for detours than the new share asks, until the job ends.
