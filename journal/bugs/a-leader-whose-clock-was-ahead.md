# A leader whose clock was 6 s ahead admitted no other site's jobs

**Mechanism.** Clocks. **Harm.** Other broken promise.

**Found by** independent testing of ground control (model-run), as core 3.

**How it showed.** At speed 1, the four other sites answered 503 to all of 168 submissions, and stayed ready.

**Cause.** A try was wanted until 4 s after its site had received it, by that site's clock. The leader held this against its own, and is shut out only beyond 10 s.

**Fix.** Each heartbeat shows how far its sender is ahead, at least. A site adds the leader's lead to the times of a try or a dry run, and the leader takes off the site's (`ground/network/clocks.py`).
We did not send durations instead, since a try that had waited out a pause in a socket would then look new.

**Tests.** `test_every_site_admits_jobs_though_the_leaders_clock_differs`.

**Cost.** A job's `submitted_s` is by the leader's clock.
