# A loan of storage outlasted its satellite

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** The swarm, seed 81305774.

**How it showed.** The records and the ledger kept a loan for good, on a satellite that had retired.

**Cause.** A loan ends by a later report, or once its satellite is down. A retired satellite sends no report, and is never found down.

**Fix.** A loan ends when its satellite retires. Ground control also no longer waits for such a satellite to vacate an ended job's room, and does not count it in a refusal as kept for lone pieces.

**Tests.** `test_a_loan_ends_when_its_satellite_retires`. The other two cases have no test of their own.

**Cost.** None.
