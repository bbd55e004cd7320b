# A host took the folder of another cluster

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** One control site was started on the data folder of an earlier rehearsal. It was ready, answered 404 for delivered jobs, and 200 for the rehearsal's.
Sites that were replaced after that copied its archive, until the real one was gone.

**Found by.** A tester of faults on real processes.

**Cause.** Nothing in a folder named its cluster, and a site trusts any segment of the archive that has the right number.

**Fix.** `overfly cluster init` gives the cluster an `id`, which updates and restores keep. A host writes it to `status.json`, and refuses a folder that has another.
It also refuses the folder of `overfly up`.

**Test.** `test_a_host_refuses_the_folder_of_another_cluster_of_the_same_fleet`, and the two after it.

**Cost.** A new key in `cluster.toml` and in `status.json`. Bundles that are made anew for old folders need the old `id`, which the refusal gives.

**What it does not cover.** A folder that names no cluster. [The records now vouch for the archive](nothing-vouched-for-a-segment.md) there too.
