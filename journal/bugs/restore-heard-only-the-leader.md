# Bug: a restore heard only the leader

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** A job was delivered after the backup, and the leader's machine was lost with its logs. The other sites' logs showed the job's product arrive,
yet `restore --events` forgot the job. Its key answered 404, and was admitted again with another product.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The restore read only `admitted`, `booked` and `delivered`, and only the leader logs those.

**Fix.** Any event that only an admitted job can cause keeps its key taken, unless the backup or the leader's events already do. Such an event does not say which
of a key's jobs it is about, so it never displaces a job of the backup, and never makes a restore refuse.

**Test.** `test_a_key_stays_taken_though_the_log_of_the_leader_that_admitted_it_is_lost`.

**Cost.** A restore decodes more lines. A job that is known only in this way has no owner, so only an operator can read it. If the leader's log turns up for a later restore,
that one is refused until the key's lines are left out, since nothing shows that the two are one job. A member that lies can keep a key taken.
