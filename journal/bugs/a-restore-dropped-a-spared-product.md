# A restore dropped a product that expiry had spared

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A product had outlasted the policy because a job under way read it. The backup had its file, and the restored fleet answered 410.

**Found by.** Independent testing that held a record of clients' calls against the promises (model-run).

**Cause.** `Horizon.merged` emptied `spared`, and both a restore and an accepted loss fold their horizons with it. The event `expired` did not list what was spared either.
With those two mended, the restored fleet would still have expired the product at its first look, since the restore fails the reader.

**Fix.** A merged horizon spares what the latest of its parts does, and the event lists that. A spared product expires only when nobody reads it and the present policy has passed it. A restored fleet has no policy, so it needs no rule of its own.

**Test.** `test_a_restore_keeps_a_spared_product_unless_it_is_shown_to_have_expired_since`, and `test_a_spared_product_stays_while_the_policy_of_the_day_keeps_it`.
