# A true log was called foreign

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** At `3e71279`, one site missed a recovery, and another later came back on an old disk. After the upgrade the sites raised `records_lost` about the third, which alone had the
latest job. Following the alarm's advice, or accepting the loss, lost that job.

**Found by.** A tester of [an earlier fix](foreign-records-won-a-recovery.md), on real processes.

**Cause.** A copy from before lineages lists no ancestors. That fix read this as having none.

**Fix.** A copy answers only for the generations from the oldest that it lists.

**Test.** `test_a_log_from_before_lineages_is_not_foreign_for_listing_no_ancestors`.

**Cost.** Another cluster's records are not recognised if their lineage begins after this cluster last recovered. A host now [refuses them](foreign-records-won-a-recovery.md) before any recovery.
