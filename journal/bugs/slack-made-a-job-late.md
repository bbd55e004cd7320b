# A repair's slack made a job late

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** Three jobs' steps took twice their figures. One's product was made 1,000 s before it was due, but its second repair had given up the pass that followed. It was late.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** The [slack](repairs-chased-a-slow-processor.md) took at most half of the time to spare. But passes come in steps, so a little slack can cost much more, and nothing compared the plan with the deadline.

**Fix.** A repair asks first for a plan with slack that is on time, then for one without. Only if neither is on time does it take a late one, with slack.

**Test.** `test_a_repair_leaves_no_slack_that_would_make_its_job_late`.

**Cost.** Up to two more searches for such a repair. A plan without slack breaks at the next slip, so a job that is close to its deadline may be planned more often.
