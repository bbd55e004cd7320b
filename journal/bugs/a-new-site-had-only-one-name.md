# A new site had only one name

**Found by.** The fault check's seed 7102, on a busy machine. Two earlier runs of that seed had held.

**How it showed.** A site's disk was erased, the site was killed a second after its start, and some of its few files were deleted. From then on it refused every start, since its folder "names no cluster". The other four served.

**Cause.** This is from the log and the code, since the disks were not kept. A copy of the job records names its cluster twice, but the folder itself only once. Until a new site has a copy, that one file is all that vouches for its database. `site_folder.py` is as it was in release 0.3.0.

**Open.** A second file would only make it rarer. The database should state its cluster itself.
