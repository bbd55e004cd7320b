# A long overflight was listed as beginning late

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**Found by** independent testing with inputs from public reports (model-run).

**How it showed.** One of 396 s began 63 s late, depending on where the search had begun.

**Cause.** The spans of a search overlapped by 300 s, so a longer window that one had cut off was found only in part by the next.

**Fix.** The turns of a search for opportunities overlap by half an hour, which no window in a low orbit outlasts.

**Test.** `tests/desk/test_long_overflights.py`.

**What is left.** The planner's own spans still overlap by 300 s, so it may use only the later part of a longer window. That costs minutes, and states nothing false.
The first fix (`57af35d4`) began each span at the earliest window that had been cut off, for the planner too. It changed the plans of the simulated fleets, so that
`test_an_output_that_is_larger_than_booked_never_overfills_a_store` kept every promise but no longer filled a store. It was taken back, since that test's load may not be changed unchecked.
A second try had the same result. `tests/known_issues/test_long_overflights.py` shows the bug, and passes with that fix.
