# The check missed the election after a partition

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** the swarm, in seeds 250302083, 1050400236 and 441303364.

**How it showed.** It rejected a `delivery_held_up` or an `admission_held_up` that came minutes after a partition had ended.

**Cause.** The events were true. The partition had deposed the leader, and no site led until well after its end. The check took it to be over at its end.

**Fix.** A partition that cut the leader off from most sites lasts until the next `elected` event. That must come within the time for a recovery, and before any other fault of that leader. [An earlier attempt](the-check-missed-true-causes.md) gave every partition that time, and excused too much.

**Tests.** `tests/audit/test_elections.py`.

**Cost.** None.
