# An outage that was in doubt named untouched jobs

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** the swarm.

**How it showed.** In seed 1200251, `plan_broken` named a relay that died after it had passed the last piece on. In seed 56301511, a healthy station missed four dead satellites in a row, and its jobs were named.

**Cause.** An outage is dated 20 s before it was noticed, and a run of misses counts against its witness. Both are guesses, and were logged as facts.

**Fix.** If the plan holds under the outages that are beyond doubt, the repair is a precaution. It logs no failure, and is taken only if it is safely on time. Otherwise the plan stays until it is seen to break.

**Tests.** `tests/ground/jobs/test_doubted_outages.py`.

**Cost.** One more estimate for each repair. If the outage was real and no repair is safely on time, the repair comes later.
