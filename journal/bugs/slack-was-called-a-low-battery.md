# An idle cluster refused jobs for low batteries that were not low

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A cluster of 8 satellites with weak arrays and no crosslinks refused 4 of 18 quotes that `overfly up` accepted, since "the batteries have too little energy left".

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** The energy was only [kept as slack](host-was-down-before-a-booking.md). Without crosslinks a report comes down only in a pass, so the slack can be an orbit of flat-out work.
A refusal was reworded only for satellites that had never reported.

**Fix.** A refused job is planned once more without the slack. If it then fits, the refusal says that, and asks for it to be submitted again. If not, it names what else the job lacks.

**Test.** `test_a_job_that_is_refused_only_for_the_slack_is_told_so`.

**Cost.** In a cluster with batteries, a refusal takes one more search. The slack itself stays: on that fleet those four jobs are still refused, and with later deadlines they were expected after 42 to 52 minutes in place of 10 to 23.
