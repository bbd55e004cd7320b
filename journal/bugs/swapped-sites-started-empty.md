# Bug: two sites that were swapped both started empty

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** A cluster's bundles were lost and made anew, with two `--ground` hosts in another order. Two sites each started on an empty folder, beside
the other's real one. All became ready, and a product that only those two had was called lost.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The lost `cluster.toml` was the only record of which host ran which site, and a host looked only at the folders of its own nodes.

**Fix.** A host refuses to start while it has the database of a control site that the cluster file puts elsewhere, and says how to bring the two together.
That also guards a swap that is made by editing the file.

**Test.** `test_a_host_refuses_to_start_beside_the_folder_of_a_site_that_is_now_elsewhere`.

**Cost.** After a site is moved, its old host stays down until the folder is moved too, or aside. That holds for a folder that was left behind under an earlier version.
A site's new host cannot know of the folder, so it still starts empty, as a replacement does, unless it is refused for a folder of its own.
