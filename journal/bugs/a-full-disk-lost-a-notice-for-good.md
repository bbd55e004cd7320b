# A disk that was full for seconds lost a change of the fleet for good

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**How it showed.** A host's disk was full for ten seconds while a change was handed in. Two mission hours later it ran none of the five nodes that had joined.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** A host's keeper wrote a notice only in the round in which it first heard it, and a failed write was silent. The leader's own write had the same gap, and then no host hears.

**Fix.** Both go on trying until the disk has taken the notice, or a later one has replaced it.

**Test.** `test_a_notice_that_a_full_disk_has_refused_is_written_once_there_is_room`.
