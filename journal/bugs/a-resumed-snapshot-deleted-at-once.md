# A resumed snapshot deleted at once, and a reboot stopped all deletions

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** A snapshot that was resumed with its memory passed for its stopped original, and could delete its products. Yet every reboot of a single machine stopped deletions until an operator deleted the mark, which made a habit of the step that defeats the guard.

**Found by.** A review of the code (model-run).

**Cause.** Since a deletion was final, the guard had to tell a copy from its original at once. It used the kernel's number for the boot, which a snapshot keeps and a reboot changes.

**Fix.** A deletion waits for seven days of undisputed running, and a place no longer depends on the boot. An image or snapshot can still delete if its original never runs in those days: see [the design](../a-bin-and-known-stores.md).

**Test.** `test_a_snapshot_that_passes_for_its_stopped_original_destroys_nothing_within_the_time_of_the_bin`, and `test_a_reboot_leaves_a_folder_its_place`.
