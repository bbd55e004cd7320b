# One analyst's edits made every etcd take gigabytes

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**How it showed** (stress 1). Sixty threads repeated a 10 kB edit of a standing order's area, and the five etcds went from 144 MB to 3.2 GB.

**Found by.** Independent testing of crashes, hangs and overload (model-run).

**Cause.** An area's tiles are far larger than its request. Each edit sent them, even unchanged, and again for each race that it lost. The analyst's
pace counted only the request. etcd keeps its latest 5,000 entries in memory, whatever their size.

**Fix.** A desk's writers of one entry take turns, so a loser finds out before it sends anything. An unchanged area is not sent. Each token is charged
for the tiles that are sent for it, whether or not they win. A commit is followed by an empty entry for each 32 kB, so etcd's count of entries bounds
its bytes too. The script now ends at 136 MB.

**Not chosen.** Storing the request in place of its tiles would only move the write to each period. Holding a turn while the client is asked whether
it waits would stall tries behind a load balancer.

**Test.** `tests/security/test_floods.py`, and `test_the_log_gets_entries_in_proportion_to_its_bytes_since_etcd_trims_it_by_their_number` in
`tests/runtime/etcd/test_replica.py`.

**Cost.** A token that has had one site store over 4 MB of tiles gets 503 beyond 100 kB a second. A site that falls about 160 MB of log behind is
replaced, and no longer catches up.
