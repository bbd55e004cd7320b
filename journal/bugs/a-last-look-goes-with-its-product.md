# `--new` marks a change again once the product that first showed it is removed

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A felling was new in two periods of a standing order, since the product of the first had been deleted.

**Found by.** Independent testing of the clients (model-run).

**Cause.** The last looks are read from the earlier products on request. The same holds past 64 periods.

**Fix.** None yet. [Two designs](../captures-with-the-delivery.md) were weighed, and neither was built.

**Test.** `known_issues/test_old_change.py`, as an expected failure.
