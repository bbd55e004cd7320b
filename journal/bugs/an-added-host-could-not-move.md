# An added host could not get another address

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the operator's tools (model-run), as operator 4.

**How it showed.** Its node bound the old address, and crashed for ever.

**Cause.** The address came from the version in which the node had joined.

**Fix.** The cluster file holds. A version's places serve only hosts whose bundles are older than the node, and `overfly up` ignores them.

**Tests.** `test_the_cluster_file_holds_over_the_version`.

**Cost.** None.
