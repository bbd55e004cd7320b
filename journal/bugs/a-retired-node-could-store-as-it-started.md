# The check let a retired node store a piece as it started

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**Found by** independent review of the check (model-run).

**How it showed.** A planted `stored` passed on a retired satellite, if it came within seconds of a start after a rollback.

**Cause.** The exception for an old disk went by the time of a holding, and not by the event that began it.

**Fix.** It holds only for a piece that the node logs as `kept`.

**Test.** `test_what_a_rollback_brings_back_to_a_retired_satellite_breaks_no_promise`.

**Cost.** None.
