# A site that had just woken logged a preview that was gone

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** A site logged `previewed` after the product had been deleted.

**Found by.** The swarm, in seed 1000101012750005.

**Cause.** The site had read the job's record, was paused, and then acted on that read.

**Fix.** A site that was paused during the read reads again.

**Test.** `test_a_site_that_is_paused_as_it_reads_the_record_logs_no_preview_that_has_gone_meanwhile`.
