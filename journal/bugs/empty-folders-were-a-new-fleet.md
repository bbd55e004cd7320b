# A cluster on empty folders took itself for a new one

**Mechanism.** Disks and job records. **Harm.** Wrong answer.

**How it showed** (W2). All control sites were started on empty `--data` folders, as when volumes are not mounted. They founded a new fleet, and
answered 404 for a delivered job.

**Found by.** The review at `3e71279`.

**Cause.** An empty folder was the only sign of a first start.

**Fix.** A host notes its site's first start in its bundle, which is not on that volume. A site is new only if that note was not there and could be
written, and never in a restored cluster. If the bundles were replaced as well, a station on any other host
[still tells](old-disks-raised-no-alarm.md).

The note is written after the site is marked as new. In the other order, a kill between the two made a new cluster wait for an operator.

**Tests.** `test_hosts_that_have_all_lost_their_folders_are_no_new_fleet` and `test_a_first_start_that_is_cut_short_leaves_a_site_new`.

**Cost.** The unit in `deploy/` lets a host write to its bundle. With bundles that cannot be written, or to begin afresh from used ones, a cluster needs one
`overfly accept-loss`.
