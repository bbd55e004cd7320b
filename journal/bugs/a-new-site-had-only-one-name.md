# A new site had only one name

**Mechanism.** Hosts and input files. **Harm.** Lost data.

**Found by.** The fault check's seed 7102, on a busy machine. Two earlier runs of that seed had held.

**How it showed.** A site's disk was erased, the site was killed a second after its start, and some of its few files were deleted. From then on it refused every start, since its folder "names no cluster". The other four served.

**Cause.** This is from the log and the code, since the disks were not kept. A copy of the job records names its cluster twice, but the folder itself only once. Until a new site has a copy, that one file is all that vouches for its database. `site_folder.py` is as it was in release 0.3.0.

**Fix.** A new database states its cluster in SQLite's `application_id`, with its very first write, and so does one that a salvage makes. A folder without any other name is taken if its database states this cluster, or is empty.

**Options that were dropped.** A second file would only make it rarer. A row with the name lies in the write-ahead log at first, which is one more file to lose, and a damaged database would have to be salvaged before anyone knew whose it was.
The header has only 32 bits and no checksum, so it can vouch for a folder and never refuses one.

**Test.** `test_a_new_sites_database_names_its_cluster_though_all_other_files_are_lost`.
