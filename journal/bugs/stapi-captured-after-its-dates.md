# A STAPI order was captured after its dates, and was reported as completed

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** An order's satellite was killed at its capture. The repair captured 15 minutes after the end of `datetime`, and the status gave no reason.

**Cause.** The dates became only a start and a deadline, and a repair may go past a deadline.

**Fix.** Each capture gets the dates as its `window`. The fingerprint of a job that was ordered for dates leaves the windows out, as it does the other times that follow
from them. So an order that 0.4.0 admitted is still known when it is sent again.

**Tests.** The last two in `tests/api/test_stapi.py`.

**Cost.** Such an order now fails. One that is under way during an upgrade keeps the terms on which it was admitted.
