# The holders' questions to each other kept the satellites' hosts full

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed.** 26 minutes after all sites had lost power, 455 of 480 satellites were slow, and they stayed so for three hours.

**Found by.** [A day on twelve machines](../a-day-on-twelve-machines.md) (model-run).

**Cause.** Without word from ground control, each satellite asked every other holder of its pieces every 450 s. Each question and answer crosses many relays.

**Fix.** A satellite whose host lags asks two holders in that time. Its other pieces get spares, as if no answer had come. In one run with this fix, at most four satellites were slow 2.5 hours after the fault. Those further spares have not been tried against tight stores on real processes.

**Test.** `test_a_satellite_that_lags_asks_a_few_holders_at_a_time_and_each_in_its_turn` in `tests/simulation/test_other_holders.py`.
