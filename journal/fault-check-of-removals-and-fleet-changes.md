# A fault check of spread shards, batches, removals and changes of the fleet

Three clients ran fleets of 24 to 32 satellites on real processes, recorded every call, and held the record and the event logs against the promises.
None imports Overfly. The machine was crowded, so nodes logged overruns. Those excuse lateness, so these runs test promise 5 only weakly.
The *general check* and the *order client* are those of [the last check](fault-check-of-the-new-parts.md). The *change client* is new.

## What the change client does

It runs three shards, and strikes a satellite every few seconds. It applies the general check's rules to its jobs, and these besides.
Its judge noticed each of 14 records that were doctored to break one of them.

| promise | faults | what is checked |
|---|---|---|
| A lost shard, sequencer or planner costs only time. | A shard's site is cut off or paused as the leader is killed. A host that only plans is lost during a batch. | The majority serves. Each job ends once, and no attempt runs twice. |
| A batch is safe to send again. | The client hangs up, or sends it twice at once, through every failover. | Each line gets one answer, and each key one 201 at most. A refusal is final. |
| Only its owner or the policy removes a product, and it never comes back. | Two sites miss deletions, a third goes back to an old or empty disk, and all restart. Downloads and backups run meanwhile. | Each 410 has a cause. After it, no site, link, picture or search has the product. The horizon never goes back. |
| That outlasts a restore and an accepted loss. | Three or five sites lose their records. An increment is restored, with the old disks or without. | Every site is asked for every job and product. |
| No removal alters a standing order. | Most products of a standing `change` are deleted at once, and the rest expire. | No later period fails for that, and `orders download` gives exactly what is left. |
| An outage of the object store loses nothing. | SeaweedFS is killed or paused just after a delivery, sometimes with two sites. | Every product that was not removed has its bytes at every site. |
| Nodes join and retire while the fleet serves. | The leader is killed as each version appears. A leaving satellite is paused, and a leaving station is cut off while pieces come down to it. | Each change makes one version. A node retires empty, and is stopped. New nodes work, also after a restore of the cluster. |
| A denied pass is not used. | All of the above. | Each denial stays listed, and its station stores nothing from that pass. |
| Admission stops before a disk is full. | A site's file system fills into its reserve, and then to the last byte. | Refusals name the site, and end once there is room. |

Not checked: forecasts, the order of triage, flow control under a real flood, the feed of schedules, that a change re-plans *only* the jobs that it touches,
and that a retired node's key is rejected. The shipping of the contact plan ran in every fleet, but has no rule of its own.

## What was found

No run lost a job or a product, and no removed product came back.

**Retiring the last of the first plain stations left a fleet that could not restart.** Sites that have all restarted wait for a plain station, which shows whether their disks are current.
They knew only the stations of the first fleet file. So they waited for the retired one, never asked the one that had joined, and answered 503 until the run was stopped.
The witnesses now follow the host's notice of versions (`runtime/node/witness_stations.py`), which each site looks at once a second. The first run with retirements had missed this, since its sites never all restarted afterwards.

**A station forgot its denials when it restarted.** It had them only in memory, until a leader sent them again. All sites were killed, and one took a pass that had been
denied an hour before. A station now keeps them on its disk, and also leaves out a denied pass that is under way as it starts. That costs one sync for each change.
A station with an empty disk must still hear from a leader first. `tests/simulation/test_station_denials.py` has both cases.

**One removed part ended the download of a whole order**, so the parts after it were not fetched. This came from reading the client while its rule was written.
`overfly orders download` now names such parts, and goes on.

**Left open: a false alarm.** A satellite that lacks the latest version, as after the loss of its disk, logs `bad_bundle` against any neighbour whose bundle names a new node.
One run had 21 of those, and no late job.

**Left open: a launcher ended once, with exit code 0, as its frozen host woke.** That was in an earlier run of the general check, with three shards and seed 433. Its site stayed down, since nothing
there starts a launcher again, and the other four served. Only SIGINT, SIGTERM and SIGHUP are known to end it so, and no sender was found.
Eight freezes in a serving fleet and 200 of idle hosts did not repeat it.

## The runs

The general check's rule `slew` still takes a shared exposure for two uses of the camera. The last column is the verdict of the copy that knows better.

| general check | shards | seed | commit | calls | faults | verdict | by exposures |
|---|---|---|---|---|---|---|---|
| mixed | 1 | 9101 | `da5c513e` | 23,013 | 100 | **broken**: slew (9) | held |
| large, hosts | 1 | 9102 | `546586da` | 9,744 | 52 | **broken**: slew (5) | held |
| flight, speed 10 | 1 | 9103 | `39c6fd18` | 21,712 | 105 | held | held |
| ground, hosts | 3 | 9111 | `da5c513e` | 25,305 | 74 | **broken**: slew (16) | held |
| plain, speed 10 | 3 | 9112 | `4678a7b7` | 24,222 | 97 | **broken**: slew (4) | held |
| weather, hosts, only freezes and cuts on the ground | 3 | 433 | `e66e5220` | 13,917 | 45 | held | held |

| client | seed | commit | calls | faults | verdict |
|---|---|---|---|---|---|
| orders | 9201 | `1b828bba` | 8,281 | 90 | **broken**: trail (35); held once the judge was corrected |
| orders, aimed at shards | 9202 | `e66e5220` | 5,712 | 41 | held |
| changes: object store, expiry, three sites' records lost | 9301 | `4678a7b7` | 11,610 | 75 | **broken**: changes (810) |
| changes: hosts, joining and retiring | 9302 | `2ecc65a1` | 9,307 | 81 | held |
| changes: full disk, three copies, five sites' records lost | 9303 | `cd84e246` | 10,051 | 75 | **broken**: a denied pass was used |
| the same, after the fix | 9303 | `e66e5220` | 15,640 | 83 | **broken**: denials in the trail (80); held once the judge was corrected |
| changes: object store, expiry, three sites' records lost | 9301 | `92fe3b98` | 9,276 | 64 | held |
| changes: hosts, joining and retiring | 9301 | `92fe3b98` | | | **broken**: the sites did not serve again |
| the same, after the fix | 9301 | | 8,103 | 57 | held |
| changes: object store, expiry, three sites' records lost | 9304 | `77311bbe` | 10,885 | 80 | held |
| changes: hosts, joining and retiring | 9304 | `77311bbe` | 7,723 | 57 | held |

Three of those verdicts were the clients' own mistakes, and an independent review found each correction as strict as before. The audit trail has two new actions, and denials got an action of their own.
And the change client stopped reading the stream once it had as many jobs as the list, which lacks the expired ones. It now reads until it has them all.
The order client also looked for shards at the leader's site, where they now seldom run. So its first run struck them 3 times, and its second 17.
