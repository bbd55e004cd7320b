# A site whose sockets were deleted answered 503 for ever

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**How it showed.** `TMPDIR` was emptied while a fleet ran. Every site then answered 503 to submissions and downloads, and nothing was logged. The same
followed when a second fleet was started in a container with the same `TMPDIR`.

**Found by.** A tester of the core, on real processes.

**Cause.** The API process reaches its site and its etcd by paths there, and took a missing socket for a busy one. And a site that starts clears away the folders of
processes that it cannot see, which includes all those of another container.

**Fix.** A site ends, and so is restarted, when its relay's socket or its etcd's folder is gone. A folder is locked while its site lives, and only one that is not is cleared away.

**Tests.** `test_sites_whose_sockets_are_cleared_away_serve_again` and `test_a_live_site_keeps_its_sockets_though_its_process_cannot_be_seen`.

**Cost.** Such a deletion costs a restart of the site, which is logged as a `crash`.
