# A starved sequencer lost its term with no fault

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**Found by** [the runs at ten times Kestrel](../ten-times-on-real-processes.md), as K30, K32, K53 and K66.

**How it showed.** We ran the small fleet as a cluster on one machine, at speed 120 with eight jobs a second, and starved whichever site led. An idle sequencer needs 5.5% of a core there.
With 7% or 3.7% it kept its term, turned jobs away, and delivered the rest, and so did its successor. With 1.5% there were 12 needless elections in 100 s.

**Causes.**

- The stand-in was a thread, which needed the interpreter's lock and was starved with the loop. So the leader's claim lapsed.
- With that mended, the leader read heartbeats too late, said that it reached few sites, and was deposed for that. It allowed a quarter of a second to read them, which was less than one turn of its loop.

**Fix.** The stand-in is a process. A station that still lags takes another for silent only after eight late ticks of its own.

**Tests.** `test_a_heartbeat_is_repeated_while_the_station_works`, `test_a_station_that_lags_again_and_again_counts_its_ticks_and_not_seconds`.

**Cost.** One more process for each station. A lagging station notices a real failure later.

**What remains.** The runs do not show a cure. With both fixes there were still 8 needless elections, but other work then left the sequencer only 0.8% of a core, and starved its stand-in and etcd too.
Such a host cannot be told from a paused one. In every run no job failed, and admission was back within 20 s of the starving's end. Nothing was played at ten times Kestrel, and no run was checked, so K53 is untested.

At speed 1000 on three cores, satellites missed 16,000 contacts, and admitted jobs failed. That is [partly fixed](lagging-satellites-used-up-a-jobs-tries.md).

**Why no rule can spare a site that does not run.** Take two runs that are the same until a leader's last heartbeat. In one its host is then paused for good,
and in the other it gives none of the site's processes a turn for a time T. Until T, the other sites receive the same messages in both, so they act alike.
In the first run they must elect a leader and repair its jobs within some bound, since a majority is up. So they do in the second too, whenever T is longer than
that bound. This is the usual limit of failure detectors (Chandra and Toueg, 1996). A longer bound makes every real failure cost as much more. The election
is safe, since the old leader's writes are fenced. `tests/known_issues/test_slow_hosts.py` and `test_lags.py` show the needless election and the needless repairs.
