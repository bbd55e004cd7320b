# Short jobs blamed the horizon of 30 hours

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed** (W27). Refusals and failures of jobs with a deadline of three hours named the horizon.

**Found by.** The review at `3e71279`.

**Cause.** The note was added if the deadline lay beyond the last second searched, which is the deadline rounded down.

**Fix.** The deadline is compared with the horizon itself. A refusal for a shortage now has the note too, where it is true.

**Test.** `test_the_horizon_is_blamed_only_if_the_deadline_lies_beyond_it` in `tests/planning/test_refusals.py`.

**Cost.** None.

**A search that the policy ends early.** With `search.horizons_s = [1]`, a job with 31 hours was told that 3,540 s of steps left too little time. If the last tier
ends before the deadline and finds no plan, the reason now names the setting and the time that was searched:
`test_a_search_that_the_policy_ends_early_does_not_blame_the_deadline`. The same jobs are refused. A refusal for storage keeps its words, since admission
knows it by them. That is a known issue.
