# A change of leader kept a job for an hour past its grace

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**How it showed.** A job is to end four hours after its deadline. If the leader changed just before then, and a station was silent, it ended an hour later,
and four hours later if a station reported a product that got to no site.

**Found by.** The fault check, seed 12011, in which eight jobs outlasted their four hours.

**Cause.** Those waits are for stations that start later than the sites after [a long outage](product-deleted-after-an-outage.md). Every new leader gave them, though
its predecessor had waited for the same stations until a second before, and would have failed the job on time.

**Fix.** They count from when ground control was last back from an outage. A site takes that to be when it started, or heard a leader after 4 s of wall time without
one, or after one that had lasted less than that. So a mere change of leader adds only the 10 s of wall time in which the new one listens.

**Test.** `test_a_mere_change_of_leader_keeps_a_job_past_its_grace_only_while_the_next_one_listens`.

**Cost.** A station that comes back within that hour no longer has its product delivered, just as if the leader had not changed. It keeps the bytes for `overfly reclaim`.

**Why the rest stays.** It is a known issue: `test_a_job_ends_within_its_grace_though_its_leader_has_only_just_taken_over`.

- An ending is a write to the records, which takes a majority. If there is none when the four hours end, the job outlasts them whatever any site does. Promise 1 asks for 503 then.
- Take a leader that is elected an instant before the four hours end. In one run the product was never made. In another it has lain whole on two sites through an outage, and their
  reports are on their way. The leader has the same records in both. To end the job on time in the first is to fail it in the second, for good, which is the bug of the long outage.
- Giving jobs up earlier only moves that instant, since the outage may begin earlier too.
