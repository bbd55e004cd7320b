# A link is planned at a rate that no contact carries

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**Found by** [measuring real bytes](../real-bytes.md).

**How it showed.** A contact carries about 4 Gbit/s of real bytes. A faster link is accepted and planned at its rate, so its pieces are late.

**Cause.** Nothing holds a link's rate against what a host can carry.

**Still open.** No fix was tried.

**Test.** `tests/known_issues/test_fleet_limits.py`. It shows only that the file is accepted.
