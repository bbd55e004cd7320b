# Short jobs blamed the horizon of 30 hours

**How it showed** (W27). Refusals and failures of jobs with a deadline of three hours named the horizon.

**Cause.** The note was added if the deadline lay beyond the last second searched, which is the deadline rounded down.

**Fix.** The deadline is compared with the horizon itself. A refusal for a shortage now has the note too, where it is true.

**Test.** `test_the_horizon_is_blamed_only_if_the_deadline_lies_beyond_it` in `tests/planning/test_refusals.py`.

**Cost.** None.
