# A precaution cost a shared tile an hour

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** a simulated day in daylight.

**How it showed.** A satellite rebooted five seconds after it had passed on a shared tile. The tile came 63 minutes late with no failure of its own, and its readers got `input_set_back`. Small scenarios show the same false event at 6 of 19 places, with up to five minutes lost.

**Cause.** An outage is dated 20 s before it was noticed, so it seemed to have cut the last piece off. [That is only a doubt](a-doubtful-outage-named-jobs.md), so the job got a new capture as a precaution, and no failure. It gave up its slots on the lines, and so did all of its readers. The old pieces then landed, and had only idle time. That this took the whole hour on the busy day is inferred.
Once the satellite was back, the same 20 s even counted as proof.

**Fix.** A job that others read takes no precaution. It keeps its plan until that is seen to break, and is then named. The first 20 s of an outage stay in doubt after its end.

**What failed.** The first guess was that the sequencer blames the wrong nodes to the readers. It only passed on what the repair had named.

**Test.** `tests/simulation/test_doubted_sources.py`.

**Cost.** If the outage did cut a piece off, the source is repaired only once that piece is missed. A job without readers still takes the precaution.
