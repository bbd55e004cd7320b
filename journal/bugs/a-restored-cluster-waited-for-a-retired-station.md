# A restored cluster waited for a station that had retired

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed.** After the only plain station had been replaced by one that joined, a restored cluster answered 503 for ever (operator 6).

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Hosts learn of joined and retired nodes from a leader, and no site leads until it has heard a plain station.

**Fix.** A restore puts the fleet's versions into each host's bundle, and a host goes by those until a leader tells it of any.

**Test.** `test_a_host_on_an_empty_folder_knows_that_a_station_has_retired`.

**Cost.** One more file in each bundle of a restored cluster.
