# A fetched copy of a product is stored however long it has lain unread (open)

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** The check found four copies of products stored across a partition, up to 163 s after that had begun.

**Found by.** The swarm, in seed 100000014420082, at `54f30697`.

**Cause.** The site had asked for several products at once, and each reply then waited for the syncs of those before it, which took 30 s each. A piece of a live job [is dropped after such a wait](stored-long-after-a-lag.md), but a part of a delivered product is not. The copies were good, since each is held to the product's checksum and to its removal.

**Fix.** None. The site could drop such a part and ask again. But one that lags for long would then never get its copies back, and products would stay at one site for the sake of a time in the log.

**Test.** `tests/known_issues/test_late_copies.py`, an expected failure.

**Our wrong guess.** The seed passes at `b80540a9`, so we suspected the newer rule for slow crossings. The seed had only drifted: the test shows the bug at that commit too.
