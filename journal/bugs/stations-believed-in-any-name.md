# A plain station was believed in any name

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (C8). With only its own key, a plain station cancelled jobs and paused admission in an operator's name, fetched products,
passed for a control site, and forged commands and telemetry.

**Found by.** The review at `3e71279`.

**Cause.** The terrestrial network checked the certificate and then dropped its name. Messages were believed whatever name they stated.

**Fix.** The sender comes with each message, in both drivers, and `ground/network/border.py` decides. A stated name must be the sender's.
A plain station may send only the kinds that are listed, so a new kind is closed to it by default. A reply, or a grant of time on a
line, counts only from the station that was asked. What is turned away is logged as `rejected`.

**Tests.** `tests/simulation/test_senders.py`.

**Cost.** A few comparisons for each message. No format changed.
