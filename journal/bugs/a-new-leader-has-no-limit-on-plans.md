# A new leader admitted at once all that had waited

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** After an overload, each election added 160 to 250 jobs under way, on a fleet that bears about 200. So did the replacement of a shard that had long been behind.

**Found by.** [A day on twelve machines](../a-day-on-twelve-machines.md) (model-run).

**Cause.** The limit on plans was only in the leader's memory, and only the satellites' hosts could begin it. A job that was turned away for its shard did not count as waiting.
Nothing limited how many jobs could pile up once deliveries had stalled.

**Fix.** A cluster has [a bound on the jobs under way](../the-bound.md), which is kept in the records and sets the rate of plans. A leader or shard that is behind begins it too, and so does a long time without a leader.

**Tests.** `tests/simulation/test_new_leaders.py`, the last test of `tests/simulation/test_slow_shards.py`, and `tests/ground/test_bound.py`.

**Left open.** A shard that is many seconds behind does not catch up even with no new jobs, since overdue jobs cost it more.
