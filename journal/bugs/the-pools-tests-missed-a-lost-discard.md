# The pool's tests missed a lost discard, and hardly met its default policy

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** With the retries of a discard taken out, the pool's seeded test still passed. Only three seeds of the swarm played the default policy in CI, beside announced outages.

**Found by.** A review of the project's own records (model-run).

**Cause.** The clerk's search for stray cells deleted the same products an hour later, and the test could not tell the two apart.

**Fix.** The test's world notes each discard that a pool begins, and all must come through. Without the retries, 5 of its 12 seeds now fail, and so does a new test that loses each first try. Three seeds with 9 to 16 faults play the default policy, and must deliver shared orders.

**Test.** `tests/desk/test_pool.py` and `tests/swarm/test_pooling.py`.
