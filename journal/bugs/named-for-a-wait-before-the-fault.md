# A job was named for a wait from before the fault

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** A site that did not lead was restarted. A job that was submitted three minutes later, and admitted at its first try, was named by `admission_held_up`
as if its client had waited for 40 minutes.

**Found by.** It was a known issue.

**Cause.** The leader knew only when each site's trouble had ended. After any, it took a client to have been trying for the whole 20 s of wall time that a retry may take.

**Fix.** It also knows when it last heard that site before. While there is a leader, no try is lost more than 5 s of wall time before then, nor before the mission began.
Where the beginning is not known, as after a change of leader, the estimate is as it was.

**Tests.** `test_a_job_whose_client_never_waited_is_not_named_for_trouble_before_it` and `test_a_client_cannot_have_waited_since_long_before_the_trouble_began`.
`test_a_partition_that_may_have_kept_a_client_waiting_is_blamed_on_both_sides` asked for this very bug: its job had 40 minutes to spare, and the partition had begun 12 minutes before.
It now asks the same of a job that a lost try would make late.

**Cost.** None.

**Why the rest stays.** It is a known issue: `test_a_job_with_little_time_to_spare_is_not_named_for_a_wait_that_it_never_had`. A job's time counts from its first submission.
Take two runs in which a site is down and a job comes to another. In one it was first sent to the site that was down, and in the other it was not. The leader gets the same bytes
in both. If its plan may miss the deadline as counted from that lost try, promise 5 needs the event in the first run. So it is logged in the second too.

| way round | why not |
|---|---|
| the client says that this is its first try | a key is not one client's. Another, or an earlier run of the same script, may have sent the lost try. That job would be late with no event |
| log it only once the job is late | the leader does not know the true deadline, and the event must come by then |
| refuse such a job | that costs a job which is feasible, where the event costs nothing but a line |
