# One repair after another was built on a copy that had never come

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** One blackout gave a job eight new plans. Four in a row began from a capture at a satellite that kept reporting that it held nothing.

**Found by.** The swarm, seed 40387100.

**Cause.** A report counts against a transfer only once its pieces are needed. This one was planned as a second copy, so they were needed 20 minutes
after they were to come. Later repairs kept the transfer as it was, and read its pieces long before that.

**Fix.** In a repaired plan, pieces are needed no later than when their destination is first to read them or send them on.

**Test.** `test_a_second_copy_that_has_not_come_is_missed_as_soon_as_a_repair_needs_it`.

**Cost.** An estimate of a repaired plan goes over its pieces once more.
