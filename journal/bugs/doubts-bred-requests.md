# Requests for confirmations bred more of them

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** On real processes and a busy host, the leader sent 11,865 `Resend`s in two busy hours of the reference day, where it had sent
186 at `3e71279`. It read 13,134 stations' reports against 4,593, deliveries were held up, and the clock was slowed again and again.

**Found by.** The main benchmark, with counters in the leader.

**Cause.** [An earlier fix](delivery-waited-for-a-doubt.md) asked *all* of a job's stations again for *each* report that was in doubt, and outside the
jobs' turns. A delivery that is held up blames its sites, and that casts doubt on their answers for every other job. So each answer brought several
more, which held up more deliveries. A request that followed another closely also had the pieces forwarded again.

**Fix.** Only a confirmation that is in doubt hurries a job, and only the sites that have the product are asked, for nothing but a report. An answer
that was made before the latest request brings no new one, and there are two at most between two of the job's turns.

**Test.** `test_a_run_of_blames_has_only_the_confirming_sites_asked_and_only_a_few_times`.

**Cost.** A job whose confirmations are voided three times within half a second of wall time waits for its turn.
