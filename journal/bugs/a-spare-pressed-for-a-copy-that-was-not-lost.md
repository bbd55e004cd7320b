# A spare took link time for a copy that was not lost (open)

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by** the swarm, in seed 3305315 at `36f8c558`. The seed has since moved off the bug.

**How it showed.** `link_taken` named a job, and none of the faults that it was about had taken a copy of the other job's data (P5.4).

**Cause.** A relay had a blackout minutes after it had passed the other job's pieces on. Their origin then sent pressing spares, although three more satellites had the first piece. It seems to have still counted on the relay, since word of the later holders had not reached it.

**Fix.** None was tried. An origin cannot tell whether a silent relay has passed a piece on, and to wait for proof would delay every true second copy.

**Test.** None. The seed takes nine minutes, and a blackout of the first relay in an idle fleet did not show the bug.
