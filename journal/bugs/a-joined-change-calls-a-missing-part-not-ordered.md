# A joined change calls the ground of a missing part not ordered

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** One part of three failed or was cancelled. The joined picture's fifth band had 0 over that part. It marks no change there, and the order says that it is partly delivered.

**Found by.** Independent testing of the clients (model-run).

**Cause.** The joining job names only the delivered parts, and the join leaves all other ground 0.

**Fix.** None yet, and none was tried in code. A job has no way to give a step an outline without a capture, and the band has no value for a part without a product. Both would change what is stored and sent.

**Test.** `test_a_join_can_tell_a_failed_part_from_ground_that_was_not_ordered` in `tests/known_issues/test_what_analysts_are_told.py` is an expected failure.
