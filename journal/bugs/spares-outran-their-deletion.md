# New spares came as fast as surplus ones were deleted

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** The swarm, seed 4400372, in a sparse fleet of eight satellites.

**How it showed.** For over six hours a piece was on four or five satellites, where the policy allows three. No data was at risk.

**Cause.** It is only partly traced. Ground control had each surplus copy deleted when it was reported, but by then another satellite had been sent one. Why the holders kept sending is not known.

**Fix.** None yet.

**Test.** The seed is an expected failure in `tests/known_issues/test_seeds.py`.

**Cost.** The copies take spare storage and link time.
