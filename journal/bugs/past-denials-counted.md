# Denials that were over counted against the limit

**Mechanism.** Schedules and outages. **Harm.** Other broken promise.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A new denial was refused because 1,000 stood, while none was listed.

**Cause.** A denial is kept for six hours after its end, and all that were kept were counted.

**Fix.** Only those that are not yet over count. At most 3,000 others are kept.

**Test.** `test_a_denial_that_is_over_leaves_room_for_another`.

**Cost.** Their record can be four times as large.
