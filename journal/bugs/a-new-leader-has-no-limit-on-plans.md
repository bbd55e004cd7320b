# A new leader admits at once all that has waited

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** After an overload, each election added 160 to 250 jobs under way, on a fleet that bears about 200.

**Found by.** [A day on twelve machines](../a-day-on-twelve-machines.md) (model-run).

**Cause.** The limit on plans is only in the leader's memory.

**Fix.** It is open, and nothing has been tried. A limit on the jobs under way, which a new leader can read from the records, looks better than one on the rate.

**Test.** `tests/known_issues/test_new_leaders.py` is an expected failure.
