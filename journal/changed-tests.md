# Are the changed tests as strict as they were?

A review (model-run) went through tests that had been changed or removed, none of which it had written. A verdict that names a mutation rests on an experiment:
the source was changed in a copy, and the test was run on that. *Read* means that only the two texts were compared. The review found no new bug in the product.

## What had been lost

| test | what was lost | now | the mutation that fails it |
|---|---|---|---|
| `test_loop_errors.py` | `dcfe2384` wrote over two tests. | Both are back. | A write to a closed connection ends the node; no error on a connection does. |
| a site that lags for minutes | `6b25e624` changed the trigger of an expected failure. The old trigger also silences the stand-in, and still fails. | It is an expected failure again, in `known_issues/test_lags.py`. | The newer test fails without a stand-in. |
| `test_fleet_changes.py`, `test_orbit_updates.py` | The five promises were left out of the verdict. | Both demand the whole verdict. They let the stores empty, and the second declares its lost host. | None was tried. |
| `test_mixed_releases.py` | It had neither load nor check. | A second test upgrades under load. | None was tried. |
| seed 60921633 | It passes without its fix. | A scenario in `test_capture_terms.py` replaces it. | The check does not ask `took_slot`. |
| seed 60761029 | It was reported to have drifted. | A test in `ground/jobs/test_copies.py` replaces it. | Word of a look may name a station. |
| a stand-in whose line fails | It went when the stand-in became a process. | It is back, for the process. | The child ignores a failed duty. |

The first draft of the upgrade under load failed the check for two reasons of its own. It dated each fault from the signal, and not from the stop.
And its jobs had `change` steps, for which the two releases give other bytes on purpose. They now end with another operation.

## Tests that nobody had seen fail

| bug | without the fix | what was added |
|---|---|---|
| desk 2, user 6, and the clerk's error in one order | Each test fails. | Nothing. |
| desk 9 | It fails if the client reads the STAC item, but passes if it does not send `or_captures`. | A test of the client against the API. |
| `may_pass` | The leader's and the desk's tests fail, but neither crosses the API. | A test of the API. |
| K82 | The scenario fails. The test on real processes passes, even if no host says that a start is its first. | A host that starts late, which fails in that case. |
| K84 | See [its page](bugs/two-seeds-broke-the-bound-on-repairs.md). | A site that is back in time. |

## Changed, and as strict

| test | verdict |
|---|---|
| a job that is named for a wait that it never had (`02139a07`) | The old trigger is an expected failure again, in `known_issues/test_blame.py`. Read. |
| `test_controller.py` | The cases with blame are now in `test_confirmations.py`, and fail if blame is ignored. |
| `test_tutorial.py`, `cluster/test_console.py` | Every assertion is in `test_manual.py` or `browser.py`. Read. |
| `test_folders.py`, `test_imager.py`, `test_products.py`, `test_unread_reports.py`, `cli/test_orders.py`, `test_pacing.py` | Numbers, names or the form of answers have changed. Read. |
| `test_new_orbits.py`, `test_joining_and_leaving.py`, `test_up.py`, `test_overrun.py`, `test_custody.py`, a plug-in's overrun | Each demands as much or more. Read. |
| the stand-ins in `backup/test_backups.py` and `api/test_console.py`; `inherit` in `test_stops.py` | They give what a real site or host now gives, and the assertions are the same. Read. |
| `satellite/test_core.py`, `test_setbacks.py`, contacts that new orbits trim | They state the new behaviour as exactly. Read. |
| `test_tokens.py` | Each token has a record of its own now, and each record is still decoded once. Read. |
| the `store` invariant | It also counts pieces that wait to come again, and a scenario shows that those go. Read. |
| the third copy | It asks for readiness itself, and fails if that does not read the deliveries. |
| overfilled stores | The case with `store_full` fails if no room is sought. The old set-up alone no longer would. |
| a fifth of the memory | Only its parameter's name has changed. Read. |
| a plain client that was turned away | It names the job now, and fails if the leader ignores the wait. |
| a job whose stations never write in time | It no longer asks for an `overrun`, since its writes take no time. It fails if slow pieces are not awaited. |

## Expected failures that did not go as the same test

Every other one that has gone since `0096d7f5` has its old body, or a stricter one, apart from the third copy's above. Those of `test_change.py` use a helper that now also hands on the earlier product's captures.

| test | why it could not stay | its replacement |
|---|---|---|
| slow syncs, with its sibling for pieces from stations | It wanted a piece stored half a wall second after its last byte, and the contract allows a quarter. | The piece is stored when it comes again. Three cases fail if it is not awaited. Syncs of three seconds remain an expected failure. |
| a call that holds the interpreter's lock | It started the thread that is gone. | It fails if the stand-in is a thread again. |
| an open pass that new orbits end | Simulated radios cannot show it. | It is on real radios, and fails if an open contact keeps its end. |
| lost commands (K61) | It wanted the check to pass a late job in a record without any fault. | It now declares each lost message, and fails if it does not. So a loss that nobody declares still fails the check. |

## Changed with the rule that they test

These were only read.

- `test_hosts.py` now needs `accept-loss` once every plain station is empty. That is [the cost of a fix](bugs/an-empty-station-vouched-for-old-disks.md).
- `test_alerts.py` fills all sites but one, since [one full site stops no job](bugs/ground-disks-had-no-account.md).
- `test_orbit_updates.py` expects a repeated ephemeris to leave its burn planned, as its name always said.
- `test_lending.py` and `test_exposures.py` each lost a test of mixed releases, which now refuse each other.

## What could not be checked

`e03468f4` was said to have loosened the manual's test of a rehearsal. That commit adds the file, and [the commits before it are gone](a-change-that-ci-refused.md).
The test starts its hosts again if they are not up before the first fault is due, but it plays the workload once and demands the whole verdict.
A restore beside the live fleet is tested in `cluster/test_object_store.py`.

## The changes since `40ea2861`

A second review (model-run) read every changed test and every change to `audit/`. It tried no mutation. No limit, seed or workload of a fault test had changed.

| test or rule | verdict |
|---|---|
| an urgent job passes its analyst's queue (`simulation/test_quotas.py`) | **Open.** `52ae311a` replaced fewer than 40 requests for a plan by at most 24 jobs begun. The old form now fails with `40 < 40`, so it was not restored. The urgent job is planned in the same round as before, and is answered at 462 s against 464 s. Five more requests begin at that very moment, which the deleted throttle used to spread out. The new bound is a little looser: it has five to spare, and the old had four. |
| the `store` invariant | It no longer saw a row without any piece. It does again. |
| the swarm's excuse for `previewed` | It holds for one event, and only if the simulated records answered at that site then. The check is unchanged. |
| the check's rules for cells | They need no fetch and are in no figure. That applies only to a record with `submitted.jsonl`. |
| the inbox's long turn, the throttle, lent turns, quiet changes | What they guarded is gone. `model/test_shares.py`, `test_triage.py` and `test_shard_stream.py` test what replaced it. |
| telemetry that went to a lost sequencer; the reads of tokens | Each now tests one way, and `test_link_shards.py` and `test_presumed_tokens.py` test the other. |
| a reader in an outage of the store | The expected failure went as the same test. |

Four new tests on real processes had races. Only the first was seen to fail, in a draft of its repair.

| test | race | now |
|---|---|---|
| the report's use of stores | A mean over the fleet's whole life was 0.00009 before rounding to four places, and fell as the fleet idled. | It takes the samples near a delivery. |
| an operator sees hosts die | Outages from the host's late start could still be open when it was killed. And the console's ten tries could end before the new leader served. | It waits for both. |
| shared tiles | An order could be delivered before it was cancelled. | It is cancelled at once. That narrowed the race, which is [closed now](#the-races-of-the-shared-tiles). |
| an expedited order | Its clients gave up after 30 s. | They have the tests' usual patience. |

## The changes from `32451362` to `4672dc32`

A third review (model-run) read these.

**`link_taken` on a line.** Promise 5 lets a replacing copy take booked link time. It speaks of contacts, and a line is read as one. The rule passed three records without a true cause, and now refuses each:

- The job had booked no slot between those stations, or none that was due.
- The named fault had taken no copy, as with a pause that had long been over.
- The product never crossed that line. Any later fault at a site excused that, and so did the named fault itself if it was recent.

Seven doctored records in `audit/test_ground.py` passed the old rule. All 146 real events of five simulations pass the new one. One of those runs met the known issue of a site that comes back empty.
The rule still cannot see whether the line had idle time, or which turns a copy had, since the record has neither.

| test | verdict |
|---|---|
| the upgrade under load makes mosaics | Its assertions, seed and faults are the same. Its steps' times and sizes differ, and no product of one rectified tile now crosses the upgrade. |
| the search for etcd's leader | As strict. It goes on only when etcd says that it has no leader, and now has a deadline. |
| an urgent job passes its analyst's queue | `cb443151` left out the last 5.6 s before the answer, and kept the bound of 40 for a count of 34. It now leaves out one second, and the bound is 38. The bound on jobs stays, so the row above is closed. |
| the fault check's timer for `Overfly-Waited` | Right, and `capture-terms` is unchanged. The client counted its own writing of the history as a wait. It still counts the encoding of its first batch, which can only raise a false alarm. Seed 9408 sent no such header, and `78df91eb` is its fix. |

## Five flipped logs, and a site that starts late

`test_past_the_limit_nothing_is_answered_until_the_loss_is_accepted[five flipped]` failed once in a whole run, because the damaged job survived. One site had started 12 s late, and had joined anew from a checkpoint that held the job intact.
The test flipped the job only in the logs, so the sites were right. It now flips it in checkpoints too, and its assertions are unchanged. With a site made to join anew, the old form fails and the new one passes.

## The fifteen files that lost most assertions since release 0.3.0

Two reviews (model-run) only read these. Most assertions guarded what has been deleted, or have successors as strict. These gaps were open, and each now has a successor.

| test | what was no longer held | now |
|---|---|---|
| `imaging/test_change.py`, `test_withheld.py`, `known_issues/test_looks.py` | Haze and roofs were tested only where a scene states its cloud. The hazy edges had lost a failing case. Haze across periods had no test. | `known_issues/test_unstated_cloud.py` has the old assertions. They pass where the cloud is stated, and **are expected failures where it is not**: the old rule on haze denied real change of its colour. A third of the pixels among roofs are marked, where the old test asked for a tenth. |
| `cli/test_orders.py` | `--since` [took a product's first capture](bugs/since-took-the-first-capture.md) for all tiles. Two tests of a `change` since a mosaic were gone. | It is fixed, and the test of each tile is back. `imaging/test_change_since.py` has the two. Under a mosaic's cloud the baseline is now the ground of that time, and no older look. |
| the test of 64 looks | `MOST_PERIODS` had no test. | `test_only_the_latest_periods_are_looked_back_to`. |
| `desk/test_edits.py` | Ground that is cut out and put back had no test at the desk. | `test_ground_that_is_cut_out_and_put_back_keeps_its_last_look` has both old shapes, and reads the pixels. |
| `cluster/test_up.py` | A replaced token had to get 401 at once. The test asked again after a 503. | It asks once. A site that could not read the records could not tell such a token from an analyst's. First tokens now have a length of their own, so it can. One from an earlier release still takes a read. |
| `simulation/test_products.py` | The baseline was checked only for a punctual capture. | The test of a late capture is back. It failed by 50 s, since the client took the planned time. |
| `simulation/test_stream.py` | No test counted `Revert`. | `test_a_bug_in_the_shard_frees_the_plan_that_it_was_given` counts one, and sees the saved plan in force again. |
| `api/test_api.py` | The expected failure for a call behind a proxy became a stated limit. | That stands, since no server can tell such a call from one whose client waits. `test_signs_of_life.py` and `test_preconditions.py` hold the promise for clients that confirm their tries or send `If-Match`. |

## The races of the shared tiles

`cluster/test_shared_tiles.py` placed its orders at speed 200, where the cells start 36 s after the first. On busy cores an order could be delivered before it was cancelled, or get other cells, and the leader could be killed when nothing was under way.
The orders are now placed at speed 5, and the leader is killed there. The fleet then starts again at speed 200, and loses its leader once more. So the test can also assert that the cancelled order shared the cells, and ended as cancelled.

## Before release 0.4.0

A review (model-run) read every test that changed after `ebe961c2`. No limit or seed was loosened, and these are not as they were:

| test | verdict |
|---|---|
| `known_issues/test_store_outages.py` | It expected a reader to be delivered after an outage of five hours. A job is given up four hours after its deadline by promise, so that expectation is dropped, and not met. Delivery after four hours is now asserted. |
| the pool's eager policies in the swarm and on real processes | They have `reuse = 0`, which keeps their workloads as they were. So the default of 5 meets faults only in simulated days. |
| `cluster/test_shared_tiles.py` | Its orders are placed at speed 5, and the fleet then restarts at 200. It kills the leader twice, but the restart could hide a stall from the first kill. |
| the check's rules for the desk's jobs | The first form let a booked job vanish after a 503, and skipped all answers. Both are mended, with doctored records. |

`test_upgrade.py` asserts that an old capture ends up in the product. It failed once on two busy cores, and in two of three runs with three fleets on those.
The old pieces were all found whole, but the late start broke the plan, and capturing again was sooner. The test is unchanged.

`test_past_the_limit_nothing_is_answered_until_the_loss_is_accepted[five flipped]` failed once more, on a machine whose disk stalled for seconds. Two sites stood down three seconds after the loss was accepted, and reported it anew.
A consent names the sites' labels and is good for one try, so that it can never accept a later loss. The test gave it only once. It now gives it once more if sites stand down and report the loss anew, and the lapse is a known issue.
A review (model-run) found the first form, with any number of repeats, looser. This one still proves no stall, and has one more wait. The review also found that the swarm no longer tests how ground control infers the wait of a pooled order.

A second review (model-run) read the last fixes.

| test | verdict |
|---|---|
| the swarm's clients that send no `Overfly-Waited` | A change let a pooled order keep its client's wait, which eased the workload, and a failing seed passed. Now only the pool's own hold is stated. The pool counts from an order's first try, and that seed, 101000000105740490, is an expected failure. |
| a pooled trial waits until its crowd has daylight | **Looser.** The 14 hours in which a trial must settle now start later for all of its jobs, by days in a polar winter. |
| `simulation/test_products.py`, the late capture | **Less exact.** `--since` now takes the planned time, which no removal changes, and the test expects that. Storing the true time would keep both. |

`test_a_station_hails_a_satellite_without_crosslinks_that_has_moved_unheard` failed once, at a load of over 100 on 32 cores. The launcher stood still for three seconds right after it wrote a fault's event, probably on the disk, so three jobs were sent late.
The check allows that only beside a node's overrun, and the nodes were idle. All promises held. The launcher should state its own lag, which is a known issue. The test is unchanged.

## After `b80540a9`

A review (model-run) read every test, helper and rule of the check that changed after `b80540a9`. A mutation is a bug that was put into the source to see a test fail.
The expected failures that are not named here went as the same tests, and the other changes are as strict or stricter. Those were only read.

| test or rule | verdict | rests on |
|---|---|---|
| the swarm's invariant on later labels | **Looser, and mended.** A later label stood for a row that had gone. It now counts only for pieces that its row has. | a doctored disk |
| the clients' own lag | **Looser, and mended.** Any lag was excused, even an hour. It now counts only up to the time for a restart. | a mutation |
| the jobs of other clients | **Looser.** The check believes the leader that somebody submitted or cancelled such a job. The swarm's seeds again flag a job that none of their clients asked for. | a staged job |
| measured clocks | **Looser, and an expected failure.** The greatest lead counts between all holders for the whole run, so a bystander's clock excuses a release that is 10 s early. | a doctored record |
| `audit/test_clocks.py` | Not the same test, since its record now states the lead. The old record, which states none, is still reported as a lost copy. | reading |
| a partition's unlisted side, and a holder that is killed in a lag | Both excuse more, but only for a fault that the record states. Each has cases that must fail. | reading |
| the schedules for an offer | **Looser.** The limits of 1 and 0 left out the offered plan, however costly. An offer now takes 7 and 5, and the test holds those. The old limits cannot hold for an offer that is planned. | a mutation |
| the late job's room under a new leader | Its job grew from 3,200 to 3,500 MB. It still fails if no job is displaced, and the old size has its own test. | a mutation |
| the capture that has outgrown its slot | Its set-up switches a fix off. It still fails if the capture does not give way. | a mutation |
| the bound and tomorrow's job; the flood of descriptions | The first sets the bound by hand, and the second counts one read for two. Each still fails without its fix. | mutations |
| the seeds of the moved source and of the outage 96 s ahead | Keys have changed what every seed plays, but both still fail without their fixes. | mutations |
| the other six seeds of `test_seeds.py` | They were dropped, and did not go as the same tests. All pass, which may be drift. The cause of 4400372 was never traced. | playing them |
| fleets that no host can carry | Not the same test. `up`, `run` and `cluster init` refuse the same files, but `load_fleet` does not, and a folder that has such a fleet still starts. | reading |
| an analyst learns that a plain station is down | Its successors called no route. The old scenario is back, and asks the new route. | reading |
| what is new after a removal; a killed stand-in | Each expected the bug, and now expects the fix as exactly. | reading |
| a felling within the box of a later capture | Not the same test. It asked for a mark, and its successor accepts no data. The wrong answer is gone, and the old assertion is **an expected failure again**. | running the old test |
| tiles that straddle the earlier ones | Their overlap must now have no data, where it had the upper tile's answer. It is as exact, and the product says less. | reading |
| a calm seed with an announced outage | **Looser, and right.** A job that was moved for the outage may then be improved, for the same nodes. Such a plan is taken only if it is clearly sooner. | reading |

Two rules were widened earlier, and were only read.

- **A source may live until its last reader's deadline.** That is what the [promises](../docs/promises.md) now say, and it is later than what release 0.4.0 promised.
  The rule also counts a reader that was admitted only after the source should have been given up, so it can pass that broken promise.
  An older gap is wider: the check flags a job that never ends, but none for ending more than four hours late.
- **A host's fault counts from its declared `struck`.** That may be up to a minute of wall time before `from`, which is two mission hours at speed 120, and nothing in the record confirms it.
  So a `struck` that is too early can excuse a late job that the fault never touched. One that is taken just before the stop excuses only what happened while the host was being stopped.
