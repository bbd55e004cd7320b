# A moved source left its reader without a plan

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** In seed 1110000000040000458 a source was moved for an announced outage. Two of the three sites had outages ahead too, so its reader was refused, and was logged as set back.

**Cause.** A job that cannot get clear of an announced outage keeps its plan. The reader's plan was void, and no new one might cross an outage.

**Fix.** As a last resort, such a reader is planned as if no outage were announced. It then tries to get clear like any other job. It still avoids nodes that are leaving the fleet.

**Test.** `tests/simulation/test_announced_outages.py` and `tests/swarm/test_moved_sources.py`.
