# An announced outage was logged as a missed contact

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** In seed 1010000000202731000 an outage was announced 96 s ahead, and nothing was taken down. The satellite logged `missed_contact` for two jobs.

**Cause.** A repair keeps each booked pass whose satellite cannot hear of the change in time. But it took every node that it had to avoid to be down, and so in no need of word. The station gave the pass up, and the satellite pointed for it.

**Fix.** `Progress.leaving` says which of those nodes are up. Their passes, and those of the pieces that they may still send, stay booked.

**Test.** `tests/simulation/test_announced_outages.py`, and that seed in `tests/swarm/test_announcing.py`.

**Cost.** Such a pass keeps its antenna even if the satellite does hear in time. A plan whose commands are still held back keeps none.
