# A saved capture that was never used

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed (L4).** Both holders of a saved capture rebooted, its retake was spoiled, and its window closed. The holders came back
with the capture eleven hours before the deadline. The job failed all the same, and the capture was freed.

**Found by.** The review at `3e71279`.

**Cause.** A replaced attempt was revived only in the search for a faster plan, which a job with a broken plan never gets to. And only the
leader that had replaced an attempt knew its task.

**Fix.** When a repair is refused, or the job has used up its reruns, `Replanner._with_rescue` asks again with the replaced attempts in place
of the outputs that are missing. An attempt counts if working satellites have all its pieces between them, and no longer only if one has. The
replaced tasks are saved with each plan, in `LiveJob.revivable`.

**Test.** `tests/simulation/test_revival.py`, with and without a change of leader.

**Cost.** A new field in a job's entry, of at most 400 kB. An older entry lacks it, so attempts that were replaced before an upgrade cannot be revived.
