# A small jump of the leader's clock silenced every station

**Mechanism.** Clocks. **Harm.** Other broken promise.

**Found by** `test_a_leader_whose_clock_is_set_back_a_little_keeps_its_term`, once a leader's start had one read less and its timers another phase.

**How it showed.** The leader's clock stepped ahead by 1.5 s. It logged `station_silent` for healthy sites, and replaced both shards.

**Cause.** A station counted as unreachable if it was unheard when the records last confirmed the term. After the jump, a confirmation could come before the first heartbeat.

**Fix.** Just after its own pause or jump, a station takes only those for silent that were so before. At first that held after a pause of any length, which let a job fail while a silent station might have its product. `tests/ground/jobs/test_giving_up.py` caught that, and it now holds only after a short one.

**Tests.** That test, unchanged, and `test_a_small_jump_of_the_leaders_clock_costs_no_shard_at_any_phase`.

**Cost.** A station that fails during such a pause is missed up to a wall second later.
