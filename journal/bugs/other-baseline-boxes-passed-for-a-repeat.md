# A job with other baselines passed for a repeat

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** A `change` was submitted, and then the same one with `baseline_boxes`. The second got 200, though the job that ran had another baseline.

**Found by.** Independent testing of the fixes for readers and clients (model-run), on real processes. No release had it.

**Cause.** An order that 0.4.0 admitted had no boxes, and must still be known when it is sent again. So the comparison also tried the job without them, but it could not tell an old record from a new one.

**Fix.** A new fingerprint covers the list of boxes even if that is empty. Only a record from before format 11 can match a job without that list.

**Test.** `test_a_field_has_the_time_of_its_tile_and_on_a_border_both` in `tests/imaging/test_change_since.py`, with a fingerprint that 0.4.0 has given.
