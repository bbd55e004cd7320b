# A piece that was a little late pushed another job out of its contact

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed** (B12). A bare capture was 231 s late in a run whose steps took up to 15% longer than booked, and no event named it.

**Found by.** The review at `3e71279`.

**Cause.** A piece keeps its slot while it is up to 20 s late, and a contact's last 4 s are all that plans leave free. Another job's piece was
16 s late, so the capture's piece would have ended 0.8 s after the contact. No event can excuse that in general, since the slow step
may be on a node that the job never relied on.

A slow contact that delayed only a command was not logged either. The job's `plan_broken` then named no node that had a fault.

**Fix.** A late piece gives way if it would make a waiting piece of another job miss this contact, or a later one of its route.
A sender whose slow contact makes a command over a second late logs `slow_contact` for its job. It reads the job's key from the bundle,
unverified and within a bound. The check takes that as an excuse only while that command had yet to come.

**Tests.** Those of pieces that are a little late in `tests/dtn/test_pacing.py`, `test_a_slow_contact_names_the_job_whose_command_it_has_delayed`, and
`test_a_slow_contact_excuses_a_job_only_for_a_command_that_it_was_waiting_for`.

**Cost.** The late piece may now miss the contact itself. Relays look into a control bundle, if only for the log.

**The check was too easy at first.** It took a command for awaited even if a new plan did without that satellite, if it was still held back, or if it was
for a station, which never logs `ordered`. None of those excuses a job now: `test_a_slow_contact_excuses_no_job_for_a_command_that_it_cannot_have_needed`.

**A second copy named its job too.** It goes by a route that no plan has reserved, so its delay sets nothing back, and the check rightly rejected the event:
in most of 60 runs with slow uplinks that varied, and no fault. Such a copy now says what it is, in three more bytes, and is not logged:
`test_a_slow_contact_names_no_job_for_the_second_copy_of_a_command`.
In one of 58 such runs the second copy had come before the first was held up, which its sender cannot know. That copy had jumped the queue of a
booked-up uplink, by 275 s. A second copy that would arrive before the first can leave the ground now waits for the first's pass:
`test_a_slow_contact_names_no_job_whose_command_has_come_another_way`. In those cases it is a later reserve than it was.

## A chain of small pushes

A push that did no harm when it was made could do some later: the pushed piece was then the late one, and gave way to a third job's.
A step that started up to 10 s late pushed the next in the same way.

Giving no grace at all would end this, but on real processes every piece is a little late. So the grace is now for jitter only. A piece says whether it is
*held up*: late for a slow step or contact, a pause, a detour or a late command. That passes from a piece to the step that reads it, and on to its output, and ends
once they are back in their slots. What is held up makes no other job's piece late, and pushes no other job's step beyond its allowance or its transfer's slot.
Nor does a step that is early or out of turn, which used to be allowed 10 s. The jobs behind a slow step still wait for it, since they are named.

**Tests.** `test_a_data_bundle_that_is_a_little_late_costs_no_contact_to_jobs_whose_pieces_come_one_by_one`, whose first piece now says that it is held up,
and the two after it. `test_a_step_that_is_a_little_late_for_a_cause_pushes_no_other_job_back`, and the two after it.

In 60 busy runs of small fleets whose steps vary, with about 2,600 jobs, nine jobs had a piece pushed over 1.5 s out of its slot before any event named them.
With the fix none had.

**Cost.** One more field in a data bundle's source route. In those runs there were 165 repairs in place of 160, the mean wait stayed at 29.7 minutes, and four
jobs were late either way.

## The same chain could begin with jitter

A piece that is 7 s late for no cause leaves 27 s of a contact for 30 s of pieces, so one must lose it, and no host need have lagged enough to log that.
The contract lets a slow host cost time, but only if an `overrun` says so. A first try logged one in the simulator too, which has no jitter. It fired twice
in the swarm, where it blamed a host falsely and could have hidden other bugs, and was taken out.

**Fix.** Only real radios log it now. Once a piece has come late for no cause, an `overrun` names each job whose piece then cannot cross before the contact's
last 2 s, or is pushed over 4 s beyond its slot, which may lose it a later contact. A piece that is held up, has no slot, or came over 20 s late is not logged.
Having every late piece give way would only move the loss to its own job, and far more often, since few contacts are full.

**Tests.** `test_a_job_that_loses_its_contact_since_jitter_made_a_piece_late_is_named`, and in `tests/dtn/test_pacing.py`
`test_an_overrun_names_each_job_that_jitter_costs_its_contact` and the four after it. They replace one that asked that only the late piece may lose the contact.

**Cost.** The pushed job still loses that time. The event is about the sender, though the lag may be another host's. A piece that is late for a cause of which the
sender knows nothing is taken for jitter.
