# A clock that was seconds behind still dated backups and judged links

**Mechanism.** Clocks. **Harm.** Wrong answer.

**Found by** a review of [the fix before](wrong-clocks-decided-and-dated.md) (model-run).

**How it showed.** A site whose clock was 9 s behind the others' opened a link for 9 s after it had expired, and dated backups and the audit trail as much too early.

**Cause.** The API asked only whether the clock was so wrong that ground control could not work with it.

**Fix.** A heartbeat that bears a later time than that of its arrival proves a difference, whatever its delay. If most sites are so proven to be over two seconds ahead, this one answers those calls with 503, and the client asks another. On a fast clock the limit is one second of wall time.

**Test.** `test_a_site_whose_clock_is_behind_judges_no_link`.

**What is left.** A site cannot tell that it is a few seconds ahead, since that looks like delay. It ends a link that much early, until the others shut it out at 10 s.
