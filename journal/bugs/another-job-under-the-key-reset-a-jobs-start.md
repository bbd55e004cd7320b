# Another job under the same key reset a job's start

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** the swarm.

**How it showed.** In seed 1103301245, a job was admitted with a plan that was already late, and no failure named it.

**Cause.** Two clients tried different jobs under one key while the planners were busy. The leader remembered one submission for each key, so each try made it forget when the other job had first come.

**Fix.** A submission that is displaced is remembered by its key, sender and fingerprint, for as long as its client may try again.

**Tests.** `tests/simulation/test_unnamed_causes.py`.

**Cost.** Tries are fingerprinted while any key is contested.
