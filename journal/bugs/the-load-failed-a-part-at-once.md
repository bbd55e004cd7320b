# The fleet's load failed a part at once

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** Desk 6: a part failed for good because other people's jobs had booked the cameras.

**Found by.** Independent testing of the order desk (model-run).

**Cause.** The desk waited only after a refusal with a limit or a time to come back. Most refusals for capacity have neither.

**Fix.** A refusal says `may_pass` if a limit, an outage or trouble on the ground may be its cause, or capacity is short while other jobs are booked.
Such a part waits, and holds up no other.

**Test.** `test_a_refusal_says_whether_other_jobs_may_be_its_cause` in `tests/simulation/test_capture_terms.py`, and
`test_a_part_that_other_peoples_jobs_keep_out_waits` in `tests/desk/test_clerk.py`.

**Cost.** Refusals have one more field. In a busy fleet, a part for which even an idle one lacks the capacity is tried every five minutes until its
time is over.
