# A consent to a loss lapses if a site stalls

**Mechanism.** Disks and job records. **Harm.** Other broken promise.

**Found by** the tests of damaged job records.

**How it showed.** A site stalled for seconds just as `overfly accept-loss` ran. The sites reported the loss again, and the command got no answer in time.

**Cause.** A consent names the sites' present labels, and a site takes a new one whenever it falls idle, though its copy is the same.

**Still open.** No fix was tried.

**Test.** `tests/known_issues/test_lost_answers.py`. It shows the rule alone, without processes.
