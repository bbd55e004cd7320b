# Other control sites started on old folders

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** `cluster update` took other control sites for an earlier version's bundle, if its hosts' copies of the fleet file were edited too, or moved away.
Nothing kept hosts from their old folders after a new `cluster init` either. With two of five sites struck out by such an update, 6 of 30 delivered products were reported lost, on real processes.

**Found by.** A tester of an earlier fix; the second way by its mender, reading the code.

**Cause.** [That fix](update-forgot-the-cluster.md) trusted any host's copy, and a data folder did not say which sites it was made for.

**Fix.** A copy counts only if its epoch and stations are those of `world.json`, and without one the update is refused. A host notes the sites in `status.json`,
and refuses a folder of other sites or of another epoch.

**Tests.** `test_an_older_bundle_takes_no_other_sites_though_no_copy_has_the_earlier_ones`, `test_a_damaged_copy_in_an_older_bundle_stops_no_update`,
`test_a_host_refuses_a_folder_of_a_cluster_with_other_sites_or_another_epoch`.

**Cost.** A harmless edit of the stations in every copy of an older bundle must be undone, and given with `--fleet`. A folder knows its sites only once this version has run on it.
