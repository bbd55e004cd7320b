# A try that its site sent again was taken for a fault of two sites

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** `admission_in_doubt` named two healthy sites for ten jobs.

**Found by.** The swarm, in seed 100000001741394.

**Cause.** A try had waited at the leader behind another client's try for the same job, and was then sent again with a new ticket. The leader knew a try by the exact time at which its site had received it. But it corrects that time by its latest estimate of the site's clock, which had moved by 0.04 s. So the try seemed new, and 147 s on its way.

**Fix.** Two sendings are one try if their times are within a heartbeat of each other.

**Test.** `test_a_try_that_its_site_sends_again_puts_no_later_admission_in_doubt`.

**Our wrong guess.** The seed was listed as an overloaded leader that reads a try late.
