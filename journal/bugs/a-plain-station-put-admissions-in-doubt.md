# A healthy leader doubted its own admissions

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** the swarm.

**How it showed.** `admission_in_doubt` named only the leader, which had had no fault, as in seeds 55200023 and 460200439.

**Cause.** A leader that missed a plain station counted itself as troubled, though it served its clients throughout. One that a very short partition cut off from the records also blamed only itself.

**Fix.** Only the silence of a control site can have lost a try. If the records do not answer and no known fault explains that, the sites at both ends count.

**Tests.** `tests/simulation/test_true_causes.py`.

**Cost.** After such an unexplained silence, an event names every control site.
