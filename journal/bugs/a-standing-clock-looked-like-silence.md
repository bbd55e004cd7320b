# A host whose clock stood for 3 s lost its shard or the lead

**Mechanism.** Clocks. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the fixes for clocks (model-run).

**How it showed.** At speed 1, a host's clock was set back by 3 s, which ground control should tolerate. Its shard was replaced, and a leader resigned.

**Cause.** Mission time stands after such a step, so no timer sends a heartbeat. And every step of over 2 s counted as a wrong clock.

**Fix.** A station whose clock stands sends its heartbeats by those of the sites. Only a step of over 10 s, by which clocks may differ anyway, counts as wrong.

**Tests.** `test_a_shards_time_follows_its_sequencers_and_never_goes_back`, `test_a_leader_whose_clock_is_set_back_a_little_keeps_its_term`, `test_the_clock_tells_every_process_that_it_stands_for_a_step_back`.

**Cost.** A leader's timers may stand for up to 10 mission seconds, where another site took over before.
