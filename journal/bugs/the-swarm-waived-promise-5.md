# The swarm waived promise 5 in seeds with noise or lags

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K95.

**How it showed.** Seeds 2000000014 and 1000000014 had no problems, though `overfly check` failed their records.

**Cause.** Lost messages, lags, slow disks and struck shards were not in the record. So a trial dropped the rules on lateness and setbacks, and with noise those on failed jobs and repairs too.

**Fix.** Each of them is a `disturbance` event, which the check takes for a fault of its nodes. A lag or a lost shard excuses no failed job. The waivers are gone.
What then failed was `admission_held_up` for jobs that had not waited, which is K19.

Two invariants were weak as well. A removal could stay unsettled if its node was silent, so a trial now gives such a node up, as its operator would, and the removal must settle.
And `undelivered` caught only a job that failed, so it now also catches a product that lies at two sites for an hour under a working leader.

**Cost.** Records of noisy seeds are larger. Each lost or late message counts as a fault, so the bound on repairs says little under noise.

**Tests.** `test_noise_that_touches_no_message_excuses_no_false_blame`, `test_a_lag_or_a_lost_shard_excuses_no_failed_job`, and `tests/swarm/test_trial.py`.
