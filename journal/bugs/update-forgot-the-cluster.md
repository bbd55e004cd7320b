# `cluster update` forgot what the cluster had been

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**How it showed.**

1. With two sites struck from `bundles/fleet.toml` itself, the update succeeded, and 6 of 30 delivered products were then reported lost.
2. Bundles were updated and installed as the guide says, and the hosts started on empty folders. They founded a new fleet, and answered 404 for delivered jobs.
3. The update deleted the operator's own `.key` and `.pem` files in a host's `credentials/`.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The edited file was compared with itself. The note of a site's first start was only in its host's copy of the bundle. Any key was taken for an issued one.

**Fix.** A bundle keeps its epoch and sites in `credentials/sites.json`. An update writes the note for every site. A key goes only if its certificate names the node of its name.

**Tests.** `test_the_sites_and_the_epoch_cannot_be_changed_in_the_bundle_s_own_file_either`, `test_no_site_is_new_in_bundles_that_were_issued_again` and `test_an_update_keeps_the_operator_s_own_keys`.

**Cost.** A cluster that is updated before its very first start needs those notes deleted, as the command says, or one `overfly accept-loss`. A bundle from an earlier version gets `sites.json` only with its next update.
Until then [a copy of the fleet file that is not edited](other-sites-on-old-folders.md) serves: `test_nor_can_the_sites_be_changed_in_a_bundle_of_an_earlier_version`.
