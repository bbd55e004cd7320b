# The check asked for a second copy while no second station was up

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed (B22).** Seed 23104355, in a fleet with one control site, whose other stations were down for three hours.

**Found by.** The swarm, seed 23104355, in the review at `3e71279`.

**Cause.** The check excuses the time without ground control, and one site had control by itself.

**Fix.** [Such a fleet is refused](one-control-site.md). Ground control now needs two sites, so the time without a second one is always excused.

**Test.** `test_the_check_asks_for_no_second_copy_while_there_is_no_second_site` plays the same faults on three sites. It would have passed before:
the test that fails without the fix is that of the refusal.

**Cost.** None of its own.
