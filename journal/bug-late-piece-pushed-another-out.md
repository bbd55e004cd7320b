# A piece that was a little late pushed another job out of its contact

**How it showed** (B12). A bare capture was 231 s late in a run whose steps took up to 15% longer than booked, and no event named it.

**Cause.** A piece keeps its slot while it is up to 20 s late, and a contact's last 4 s are all that plans leave free. Another job's piece was
16 s late, so the capture's piece would have ended 0.8 s after the contact. No event can excuse that in general, since the slow step
may be on a node that the job never relied on.

A slow contact that delayed only a command was not logged either. The job's `plan_broken` then named no node that had a fault.

**Fix.** A late piece gives way if it would make a waiting piece of another job miss this contact, or a later one of its route.
A sender whose slow contact makes a command over a second late logs `slow_contact` for its job. It reads the job's key from the bundle,
unverified and within a bound. The check takes that as an excuse only while that command had yet to come.

**Tests.** Those of pieces that are a little late in `tests/dtn/test_pacing.py`, `test_a_slow_contact_names_the_job_whose_command_it_has_delayed`, and
`test_a_slow_contact_excuses_a_job_only_for_a_command_that_it_was_waiting_for`.

**Still open.** A push that does no harm when it is made can do some later: the pushed piece is then the late one, and gives way to a third job's.
A step that starts up to 10 s late pushes the next in the same way. Giving no grace at all would end this, but on real processes every piece is a little late.
Pieces would have to say whether their job has been named.

**Cost.** The late piece may now miss the contact itself. Relays look into a control bundle, if only for the log.

**The check was too easy at first.** It took a command for awaited even if a new plan did without that satellite, if it was still held back, or if it was
for a station, which never logs `ordered`. None of those excuses a job now: `test_a_slow_contact_excuses_no_job_for_a_command_that_it_cannot_have_needed`.

**A second copy named its job too.** It goes by a route that no plan has reserved, so its delay sets nothing back, and the check rightly rejected the event:
in most of 60 runs with slow uplinks that varied, and no fault. Such a copy now says what it is, in three more bytes, and is not logged:
`test_a_slow_contact_names_no_job_for_the_second_copy_of_a_command`.
In one of 58 such runs the second copy had come before the first was held up, which its sender cannot know. That is still open.
