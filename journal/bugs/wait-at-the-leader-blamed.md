# A try that had waited at the leader was taken for trouble on the ground

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** Seed 41000105, which is overloaded and has no faults, logged `admission_held_up`.

**Found by.** The swarm, seed 41000105.

**Cause.** A try waited 129 s at the leader for the refusal of an earlier one with its key. That overtook its ticket, so its site sent it again, with
the time at which it had first come. The leader took it for a try that had been held up on its way, and so counted both sites as troubled.

**Fix.** The leader remembers which tries came promptly, for as long as their clients may try again.

**Test.** `test_a_try_that_has_only_waited_at_the_leader_shows_no_trouble`.

**Cost.** A small entry in memory for each such try.
