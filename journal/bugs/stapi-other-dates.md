# A STAPI order for other dates was taken for a repeat

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed** (W18). An order with a key that was in use, and for a week later, got 201 and the first order. Nothing was
captured on its dates.

**Found by.** The review at `3e71279`.

**Cause.** A job's times count from its submission, so they differ at each try, and a repeat was known by everything else.

**Fix.** The job keeps the order's dates (`Job.dates_s`), and its fingerprint has those in place of its times. A job without them,
as from an older version, is the same order only if it starts within the dates and is due at their end. A `window` on each capture
would have done too, but would make a job fail that a fault holds up until after its dates.

**Test.** `test_a_key_with_other_dates_is_another_order` in `tests/api/test_stapi.py`.

**Cost.** A STAPI order's job has one more field, in the records and in its history. Other jobs are encoded as before.
