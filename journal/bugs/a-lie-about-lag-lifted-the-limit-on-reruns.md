# A lie about lag lifted a job's limit on reruns

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A satellite that had once been in a job's plan went on saying that it lags. The job was then planned again until its grace ended, and used other satellites' time for that.

**Found by.** It was the stated cost of [the fix for lagging satellites](lagging-satellites-used-up-a-jobs-tries.md).

**Cause.** Any one node's word that it lags kept all of the job's reruns from counting.

**Fix.** One node's word counts only while the job's plan relies on that node. That of two nodes counts as before, since a slow host has many.

**What is left.** Two satellites that lie together can still do it, and so can one for as long as every plan uses it.

**Test.** `test_a_lie_about_lag_does_not_lift_the_limit_on_reruns`.
