# A refusal to one client of a job restarted the time of another

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**How it showed.** Two clients sent one job, whose planning outlasted its deadline. It was refused between their tries. One asked again and heard a refusal. The other, which had
heard only 503s, asked 5 s later and was admitted as if anew. Counted from its first try, the job was 858 s late, and no event named it.

**Found by.** The swarm, seed 103873228.

**Cause.** The leader forgot a job's first try once a refusal had been heard, as if a job had only one client.

**Fix.** Tries that overlap may be from two clients. Their first try is then remembered for the whole time in which a client may try again, whoever is refused meanwhile.
The leader cannot tell clients apart in any other way, so a try that comes after a refusal and overlaps none is a new submission, as before.

**Test.** `test_a_refusal_that_one_client_of_a_job_has_heard_does_not_restart_the_time_of_another`.

**Cost.** For 20 s of wall time after such a slow refusal, the same job under the same key still counts from its first try, and may be refused again.
