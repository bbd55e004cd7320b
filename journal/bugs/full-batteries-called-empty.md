# Full batteries were called empty after the sites had restarted

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed.** A fleet with batteries of 2,000 Wh was idle for two hours, and then its sites restarted in turn. It refused 6 of 12 small jobs for
"too little energy left", with no time to ask again and an earliest deadline that was hours too long.

**Found by.** A tester of [an earlier fix](host-was-down-before-a-booking.md), on real processes.

**Cause.** Such a leader takes each satellite to have worked flat out since the records last told of the batteries. They did so only along with a job, so all the idle
time counted. And the planner could not tell an assumed charge from a known one. Nor could the next leader, which inherited it and asked no satellite.

**Fix.** A leader writes that record every two minutes. It names the satellites that have yet to report. While there are any, a job that is refused is planned once more as if those were full.
If it then fits, the refusal says that ground control has yet to hear, and has a `retry_after_s`. If not, it has the reason of that second search.

**Test.** `test_hours_of_idleness_before_the_sites_restart_are_not_taken_for_work` in `tests/simulation/test_untouched_jobs.py`, and
`test_a_refusal_does_not_blame_batteries_whose_charge_is_only_assumed` in `tests/planning/test_flight.py`.

**Cost.** In a fleet with batteries, one write of 16 bytes a satellite every two minutes, and a second search for each refusal until the satellites have reported.
The record has one more field, and one without it is read as before.
