# A killed restore emptied the operator's cluster file

**Mechanism.** Hosts and input files. **Harm.** Lost data.

**How it showed** (L17). `overfly restore --bundles` was killed just as it opened `cluster.toml`. The file was empty, and no
command could use the bundle again. A full disk did the same, and so did `overfly cluster update`.

**Found by.** The review at `3e71279`.

**Cause.** `credentials._issue` wrote the cluster file, the fleet file and the scenes over themselves.

**Fix.** `durable.replacing_files` gives a draft folder, syncs what is written there, and then renames each file into its place.
Every file is then whole, old or new, and the same command can be run again.

**Test.** `test_bundles_that_cannot_be_issued_to_the_end_keep_the_operator_s_files`.

**Cost.** A sync for each file of each bundle, and room for a second copy of the scenes while a bundle is issued.
