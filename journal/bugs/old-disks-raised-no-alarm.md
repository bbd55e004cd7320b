# Sites on old disks forgot jobs, and raised no alarm

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed** (L15). A job was acknowledged, and all three sites were then started on their disks from before it. They served at once,
and the job answered 404. Past the limits the contract wants 503 until an operator accepts the loss.

**Found by.** The review at `3e71279`.

**Cause.** An old disk is a whole and valid log. The sites compared only their own disks, and could not tell it from that of a site that lagged.

**Fix.** They now ask everything else that can know (rule 10 in `runtime/etcd/rules.py`).

- *Stations.* Each site that serves leaves a *mark*, the records' generation and revision, with every station four times a second. Control sites
  are stations too, so one that is running while its member lags is a witness as well. A copy of the records lists where each earlier generation
  ended, so a mark can be judged exactly, even after later writes and recoveries. If the newest log lacks one, the records are lost. If the mark
  is heard only later, all members stand down. No mark is replaced before it has been judged.
- *Satellites.* Each telecommand carries the mark of the leader's latest commit, and each telemetry brings back the satellite's. A first version
  also stopped the sites when two nodes reported a job that the records lacked. One dishonest node could have planted pieces of such a job on two others.
- *Bundles* tell that a cluster has run: see [empty folders](empty-folders-were-a-new-fleet.md).

A mark names only committed writes, which survive within the limits, so it cannot raise a false alarm. It is sealed with a key that only
the sites have, so a damaged or dishonest node cannot either.

**What nothing can tell.** Take two histories. In one, the sites stop at time T and start again. In the other they go on after T, acknowledge a
job, and start again on their disks from T. If no node that can be heard has changed in a way that depends on the job, then every byte that
the sites can read is the same in both. They must serve in the first, as it is within the limits, so they serve in the second. That leaves:

- *Every witness was rolled back or erased too,* as when the whole folder of `overfly up` is put back from a copy, or is gone for good.
- *A witness has not been heard yet,* like a station that is down or a satellite with nothing to report. The sites answer until it is heard, and stop then. To wait for it would let any one station or satellite keep
  ground control down, against promise 1. A site that could recover does wait 3 s for the plain stations, and 21 s if it has heard none.
- *No witness had been told yet.* That is the last quarter of a second of changes that no client asked for, such as a delivery, and anything while no
  plain station answers. To wait for one without a limit would make it a sixth voter, and ground control would need more than most of its sites.

`test_old_disks_deny_no_job_while_every_witness_is_silent` shows what is left, and is expected to fail.

**Why not answer 503 until a witness is heard?** A wrong answer is worse than none, so this was tried, by making that wait endless. Old disks then deny no job while all witnesses are silent.
But `test_sound_disks_serve_while_every_witness_is_silent` never ends, and its site has the very same bytes. It was not kept, for two reasons.

- It breaks promise 1 within its limits, to keep it beyond them. A restart of three sites while the sites are cut off from the plain stations, or a fleet whose one plain station is gone for
  good, would leave five sound sites at 503 until an operator stepped in. The operator could tell no more than the sites can.
- It does not close the gap. The first witness to be heard may have been down when the job was acknowledged. A write that waits for *w* of *n* witnesses is surely found only by a recovery that
  hears *n* − *w* + 1. With *w* = 0, as promise 1 demands, no number is enough, and with *w* = 1 the loss of any one station stops every later recovery. With majorities, the plain stations are
  control sites in all but name. An operator who wants that can have it already, by giving more stations `control = true`.

What a wait may cost is time, so it is longer now. It had two faults. It was 3 s even when no station at all had been heard, though in a cluster their hosts may just start later than the sites'. And it
ran from the start of the site that recovers, which may have waited minutes for the last site, and then went ahead before a station that started with that one could answer. It now begins
when recovery is first possible: `test_a_site_waits_for_the_stations_from_when_it_could_recover`. A recovery with no plain station in reach takes 21 s longer.

**Four holes in the first fix.**

- A satellite that had restarted, and held nothing of the forgotten job, showed its mark in a single telemetry. In one run on a busy machine the sites never got that, and
  served for 20 hours of mission time. It now repeats it after 10 minutes, and then at intervals that double:
  `test_a_satellite_that_starts_with_a_mark_shows_it_again_and_again`.
- A job could be acknowledged a quarter of a second before any station knew, though all were up. Now the answer to any change waits until a plain station has
  its mark, for at most 0.5 s, and not at all if none answers: `test_a_station_knows_of_a_change_before_its_client_does`. That costs each such answer one
  more read of the records, and two round trips to the nearest plain station.
- A lying station could answer with a megabyte of seals, which every site checked on the loop that keeps its member alive, or have a site send a
  megabyte back. An answer now has 64 at most: `test_a_site_hangs_up_on_a_station_that_shows_too_much`.
- A site that was paused during a recovery could hear the new generation's mark while it still took the others for idle, and raise `records_lost` in a
  sound fleet. It now asks them again first: `test_a_site_that_wakes_to_a_new_generation_raises_no_alarm`.

**Tests.** `test_a_station_shows_that_all_sites_are_on_old_disks`, `test_a_station_that_is_heard_only_after_the_recovery_stops_the_sites`,
`test_a_satellite_shows_that_the_whole_ground_is_on_old_disks`, and `tests/runtime/etcd/test_witnesses.py`.
Four minutes of erased, old and damaged disks within the limits, on real processes, made 11 recoveries and raised no alarm.

**Cost.** One more connection from each site to each station, with four to eight small messages a second. A small file at each node, which is
not synced. 34 bytes more in a telecommand, and up to 66 in telemetry. A start of all sites takes up to 3 s longer if a plain station is down. Checkpoints and the sites' statuses have a new field, and
older checkpoints are read as before.

## Later: the sites wait after all

The argument above was overruled, since a 404 for an acknowledged job is a wrong answer and a 503 is none. What made the wait bearable is that it is needed less often than it
seemed. A site whose process has served since it started is itself a witness, as good as a station that was cut off for a while. So the sites wait only if *all* have restarted
*and* none reaches a plain station. Three sites that restart while the plain stations are cut off recover as before.

After 20 s they raise `records_lost`. `overfly accept-loss` then begins an ordinary recovery, which keeps tokens and jobs, and a witness that is heard later can still stop the sites.

Two stricter rules were considered and not built. To count only a station that still has a mark would stop a fleet whose one plain station has lost its disk at a full restart, and
every restored fleet. To wait in a fleet without plain stations would need an operator at each start, since satellites are heard only once the records serve.

`test_old_disks_deny_no_job_while_every_witness_is_silent` now passes. `test_sound_disks_serve_while_every_witness_is_silent` asserted the opposite of the new rule, and became
`test_sound_disks_serve_again_with_all_that_they_have`.
