# A start without a date in UTC got 500

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**How it showed.** Desk 14: a standing order had `"starts": "0001-01-01T00:00:00+05:00"`.

**Found by.** Independent testing of the order desk (model-run).

**Cause.** The date overflowed when it was encoded for the worker.

**Fix.** Placing and editing convert it first, and answer 422 with the field's name.

**Test.** `test_a_start_that_has_no_date_in_utc_is_refused_by_its_name` in `tests/desk/test_edits.py`.

**Cost.** None.
