# New spares came as fast as surplus ones were deleted

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** The swarm, seed 4400372, in a sparse fleet of eight satellites.

**How it showed.** For over six hours a piece was on four or five satellites, where the policy allows three. No data was at risk.

**Cause.** It is only partly traced. Ground control had each surplus copy deleted when it was reported, but by then another satellite had been sent one. Why the holders kept sending is not known.

That seed has since moved off its bug. In seed 2244702296 a fragment stayed on five satellites for three hours. Its piece was whole at only one of them, and strays are kept until it is whole at two.

**Fix.** None yet. Reports do not say which fragments a node has, so ground control cannot tell which strays are the only second copy of a fragment. To delete any by guess would risk data to save spare storage.

**Test.** `tests/known_issues/test_surplus_fragments.py`, an expected failure.

**Cost.** The copies take spare storage and link time.
