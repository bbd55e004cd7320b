# Stranded data took room that another job had booked

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** Three jobs' pieces were stranded on one relay, and a fourth that had booked its store was hours late (B7). Of two jobs that
were booked far ahead, the earlier was delayed by over an hour, and the later found no room (B8). No fault had touched either victim.

**Found by.** The review at `3e71279`.

**Cause.** Both kinds of storage were reserved for less time than a fault can keep the data there, to admit more jobs: see [storage](../storage.md).
A relay fell back on its spare storage, which any number of jobs counted on at once.

**Fix.** Both exceptions are gone. Such room is reserved until the data expires, or until its satellite reports it free.

**Tests.** The first two in `tests/simulation/test_untouched_jobs.py`. Two tests in `tests/planning/test_repair.py` had asked for the shorter
reservations, and now ask for the long ones.

**Cost.** `policy.transfers.overstay_s` is gone. On Kestrel with 5% churn, the first three hours of the reference day had 728 jobs, and all were delivered
on time with the fix. p95 was 50.0 min, against 50.7 before. The price is paid where stores fill on paper. [Storage](../storage.md) measured 640 refusals
against 398 at twice the load when relays were held this long, and full stores by 10:00 when every job waits for daylight.

On paper, with stores a quarter as large and every fourth job of the first eight hours of the day in daylight, none of 508 jobs was refused. But p50 rose
from 32.1 to 38.7 min, and p95 from 79.5 to 112.7. The whole of that day was not measured, and must be expected to have more refusals.
