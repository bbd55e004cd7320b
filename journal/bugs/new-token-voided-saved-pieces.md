# A new first token voided a cluster's saved pieces

**Mechanism.** Security. **Harm.** Lost data.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A cluster's first token was replaced while jobs were under way. The hosts started, and deleted those jobs' saved pieces as corrupt.

**Cause.** The key that verifies pieces follows from the token. The manual asked for an idle fleet, and nothing enforced that.

**Fix.** A new token is treated like a new world. `overfly cluster update` refuses it for a busy cluster, and keeps the earlier bundles.
A host refuses it if it was busy under another key, or if a satellite's disk has only pieces that the new key rejects.

Keeping the old secret or trusting the old key was not built, since a leaked token could then still vouch for forged pieces.

**Cost.** One field in `status.json`. The replaced token stays in `bundles/earlier/`. A host whose status is from 0.2.0 is judged by its satellites' disks alone.

**Tests.** `test_a_host_with_job_data_takes_new_keys_but_no_new_first_token` and `test_the_first_token_of_a_busy_cluster_is_not_replaced`.
