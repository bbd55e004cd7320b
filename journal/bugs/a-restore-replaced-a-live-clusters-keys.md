# A restore replaced the keys of a cluster that still ran

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A rehearsal with `overfly restore --bundles` replaced the live cluster's authority and first token in the operator's folder, and kept no copy.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** The command took the cluster for lost, and did not ask.

**Fix.** It is refused while a control site answers. Since a cluster may only be out of reach, the old bundles are also kept in `earlier/`.

**Test.** `test_a_restore_keeps_the_authority_and_the_token_that_it_replaces`, and the restore in `tests/cluster/test_hosts.py`.
