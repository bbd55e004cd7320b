# One site's full disk kept the fleet down after an upgrade

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** The host of a site with no byte left exited at the upgrade from 0.4.0, with an error that named no file. Sites that have all restarted need every site, so all calls got 503.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** The folder's format was written before the node had given up its scratch space. By the same mistake, a file that differed from its spare was mended by writing both anew, at any start.

**Fix.** The upgrade frees that space first, and names the folder if that is not enough. A file is mended in place, since its sound spare covers a torn write.

**Test.** `test_a_full_disk_gives_up_its_scratch_space_for_an_upgrade` in `tests/migrations/test_nodes.py`, and `test_a_file_and_a_spare_that_differ_are_settled_on_a_full_disk` in `tests/runtime/test_durable.py`.
