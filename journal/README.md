# Journal

Why Overfly is as it is: each page has a problem, the options with their figures, and the guesses that were wrong.
Figures and names are of their time. What is true today is in [`docs/`](../docs/architecture.md).

| | |
|---|---|
| **Results** | |
| [results](results.md) | the runs behind the README, and the targets that were missed |
| [half the cost](half-the-cost.md) | the reference day with shards, its roofline, and days with crowds |
| [baseline](baseline.md) | the first version that ran the reference day |
| [alternatives](alternatives.md) | against contact graph routing, and against sending raw captures down |
| [real constellation](real-constellation.md) | Planet's orbits, from an element file |
| [scale](scale.md), [lending](lending.md), [full size](full-size.md), [many machines](many-machines.md) | ten times the fleet; planning at other sites; real gigabytes; real hosts |
| [ten times on real processes](ten-times-on-real-processes.md), [what grows with the fleet](what-grows-with-the-fleet.md) | what gave way with 4,800 satellites, in order; what would limit twenty times |
| **Structure** | |
| [seven concepts](seven-concepts.md) | rebuilding the planner and ground control without changing one event |
| [sequencer and shard](sequencer-and-shard.md) | the leader in two halves that speak only by messages |
| [shards in processes](shards-in-processes.md) | slots, epochs and replacing a shard; half the leader's loop, for a quarter more in all |
| [shards at several sites](shards-at-several-sites.md), [hosts that only plan](hosts-that-only-plan.md) | shards that outlive the sequencer; planners on any number of machines |
| [new orbits](new-orbits.md) | versions of the fleet, and a contact plan that is mended and not made again |
| [joining and leaving](joining-and-leaving.md), [shipping the contact plan](shipping-the-contact-plan.md) | a roster that only grows; each block made once |
| [codec](codec.md), [migrations](migrations.md), [eras](eras.md) | formats that can be added to; one door for old data; which history a job belongs to |
| [one table of holders](one-table-of-holders.md) | who holds a piece, and blame that follows from typed breaks |
| [what is left to delete](what-is-left-to-delete.md) | a search for dead and repeated code, and why it found little |
| [timeouts](timeouts.md) | fifteen wall times, and their order |
| **Planning** | |
| [the order of the planner's tries](the-order-of-the-planners-tries.md) | one list of fallbacks, and refusals as types |
| [true refusals](true-refusals.md) | telling capacity that has run out from capacity that is kept |
| [contact plan](contact-plan.md) | which windows become contacts |
| [slots](slots.md) | a dense fleet's crosslinks, matched by the news that they pass on |
| [booked passes](booked-passes.md) | station antennas on demand, and how word of a pass travels |
| [planner](planner.md), [shorter waits](shorter-waits.md) | placing and routing a job; prices, and the express lane |
| [one search](one-search.md) | overflights, processors and aggregator by one objective; what was tuned, and where the rest of the latency lies |
| [finishing on the ground](finishing-on-the-ground.md) | which jobs get the passes, lines and processors of the stations |
| [moves](moves.md) | which routine jobs make way for an urgent one, and why lost word of it does no harm |
| [exchanges](exchanges.md), [patient work](patient-work.md) | better plans after admission, for urgent jobs and for those that wait |
| [bargains](bargains.md), [the order of a crowded queue](the-order-of-a-crowded-queue.md) | which job should make way; who goes first at dawn |
| [triage](triage.md), [batches](batches.md) | sharing the planners after a mass failure, and among a thousand customers |
| [room as it is used](room-as-it-is-used.md), [exposures](exposures.md) | fitting a dawn's jobs into the stores and the cameras |
| [head of the queue](head-of-the-queue.md), [mending](mending.md), [cheaper repairs](cheaper-repairs.md) | less planning for crowded places, lost conflicts and repairs |
| [repair](repair.md) | what a failure costs a job, and what helps |
| [the tail under churn](the-tail-under-churn.md) | many ideas measured at once, and the few that helped |
| [overload](overload.md) | why load and churn jammed the fleet, the backlog that prevents it, and the way out |
| [storage](storage.md) | booked against held; who waits where cameras are crowded; keeping a stranded job's room reserved |
| [flight limits](flight-limits.md) | turns and batteries without reservations of their own; what a satellite assumes when it starts; crowded cameras at dawn |
| [planned outages](planned-outages.md) | keeping plans clear of a node that will be out |
| [light and cloud](light-and-cloud.md) | when a job starts, commands that wait on the ground, and what a forecast saves |
| **In orbit** | |
| [custody](custody.md) | two holders, without receipts that travel; one owner for copies; a relay's trail |
| [pieces by real bytes](pieces-by-real-bytes.md), [signed outputs](signed-outputs.md) | outputs that outgrow their plans; proving who made a piece |
| [lone pieces](lone-pieces.md) | lending unbooked storage for a second copy |
| [slots after a cut](slots-after-a-cut.md) | how long to book a step that a battery has cut short |
| [orders and incarnations](orders-and-incarnations.md) | why orders are kept in memory only |
| [pauses](pauses.md) | how a satellite knows that it was frozen |
| [wire and radio](wire-and-radio.md) | BPv7 and TCPCLv4, paced on a fast clock |
| [other DTN nodes](other-dtn-nodes.md) | reading what real nodes send, and a job through HDTN |
| [a satellite's processor time](what-a-satellite-costs.md), [its memory](a-satellites-memory.md), [fewer telecommands](fewer-telecommands.md) | where they go, and what was saved |
| [guards](guards.md) | how much slack plans need for real processes |
| [imaging](imaging.md) | real pixels, the same on every machine; coasts, clipping and resolution |
| [change](change.md) | a difference of NDVI, and the heuristics that it replaced |
| [cloud mask](cloud-mask.md) | what four bands can tell, on real labelled scenes |
| **On the ground** | |
| [ground records](ground-records.md), [archive](archive.md) | etcd on disks that may be old or empty; keeping it small |
| [stations and lines](stations-and-lines.md) | stations that take commands; a line that keeps its rate and its slots |
| [damaged records](damaged-records.md) | why etcd only orders commits, and the records are kept beside it |
| [reads through the log](reads-through-the-log.md) | why etcd's own reads are not trusted, and what a barrier costs |
| [one path for products](one-path-for-products.md) | parts, places and the phases of a delivery |
| [preconditions](preconditions.md) | keeping an abandoned try from undoing a later change |
| [backups](backups.md) | one moment, copied while serving; what a restore must assume |
| [expiry](expiry.md), [object store](object-store.md), [a year's records](a-years-records.md) | tombstones and a policy; products in S3; starting on a large archive |
| [setbacks](setbacks.md) | naming a job only when a fault sets it back; a full store that spares the job on plan |
| [who is down](who-is-down.md) | blaming the right end of a silent contact; expecting a relay back; one incident for each fault |
| [elections](elections.md) | waiting for a winner for as long as it needs, and no longer |
| [lag is no failure](lag-is-no-failure.md) | a stand-in that speaks for a busy station |
| [cost of the records](cost-of-the-records.md) | what the API and etcd take; a roll call in place of an entry in the log |
| [the governor's ceiling](governor-ceiling.md) | a clock that settles at what the host can bear; why more planners lost |
| [a slow leader](a-slow-leader.md), [status reads](status-reads.md) | sparing the leader's loop |
| [processes and disks](processes-and-disks.md) | 494 processes that sync, on one machine |
| [damaged disks](damaged-disks.md) | proving that a key is absent; why damage restarts a node |
| [security](security.md) | what closes each door, and what it costs |
| [request limits](request-limits.md) | what a stranger or an analyst could make the leader do, and what stops it |
| [quotas](quotas.md) | keeping room for a modest analyst beside a greedy one |
| [learning](learning.md) | learning what steps and links really do, the margins that follow, and a time that is met nine times in ten |
| [variation](variation.md) | steps, outputs and links that do not keep to their figures, and who is blamed |
| [lateness](lateness.md) | keeping the booked order, and telling a late step or piece from a lost one |
| [plug-ins](plug-ins.md) | running the user's code so that it can fail only its own job |
| [paused senders](paused-senders.md) | frozen time that counted as airtime, and a check that missed it |
| **What people touch** | |
| [ordering](ordering.md) | areas, dry runs and STAPI |
| [order desk](order-desk.md), [catalogue](catalogue.md) | orders in parts, standing orders and webhooks; finding products by place |
| [schedules and forecasts](schedules-and-forecasts.md) | handing out each node's hours ahead, and taking in denied passes and GRIB |
| [studies](studies.md) | comparing fleets over seeds, and running them on Dask |
| [console](console.md) | showing what only the leader knows |
| [live latency](live-latency.md) | splitting a running fleet's waits by cause and by customer |
| [contact formats](contact-formats.md) | exports for ION and HDTN |
| **Checking** | |
| [the trail and alerts](trail-and-alerts.md) | an audit trail that agrees with the records and does not grow; pausing admission; what to page on |
| [audit](audit.md), [swarm](simulation-swarm.md) | a check that can disagree with the nodes; faults that nobody thought of |
| [checking in batches](checking-in-batches.md) | fitting the check of 90,000 jobs into memory |
| [damage campaign](damage-campaign.md) | damaging real nodes' files under load, and knowing from outside that they have healed |
| [checks under faults](checks-under-faults.md) | what clients saw of real fleets under faults, bursts, read errors and a proxy |
| [the fault check of the new parts](fault-check-of-the-new-parts.md) | shards, exposures, new orbits and the order desk, as their clients saw them |
| [the fault check of removals and fleet changes](fault-check-of-removals-and-fleet-changes.md) | batches, expiry, an object store, and nodes that come and go |
| [kept seeds](kept-seeds.md) | why a bug is kept as a scenario and not as a seed; the test that catches each |
| [unusual inputs](unusual-inputs.md) | fleets and jobs far from the reference day, and what they showed |
| [input formats](input-formats.md) | one way to check input, what fuzzing found, and what ties a data folder to a fleet |
| [RPC](rpc.md) | one typed way for processes to call each other, and why it is not gRPC |
| [benchmarks](benchmarks.md) | which are kept, and the commit that has the rest |
| [simulation speed](simulation-speed.md) | how a simulation is spread over cores, what limits it, and what did not help |
| [simulated overload](simulated-overload.md) | charging ground control for its work, by a model |

## Bugs

One page for each: how it showed, who found it, its cause, the fix, the test that shows it, and what the fix cost.
[What the fixes cost](what-the-fixes-cost.md) has the sum.

### Lost data

| | |
|---|---|
| [spoilt objects](bug-spoilt-objects.md) | what a failed upload had left counted as a copy |
| [restores and upgrades trusted too much](bug-restores-and-upgrades-trusted-too-much.md) | what a second look at eras and migrations found |
| [scattered fragments](bug-scattered-fragments.md) | nobody gathered the parts of a grown piece |
| [a bad disk kept its place](bug-a-bad-disk-kept-its-place.md) | no third site copied the product |
| [a restore left the disks behind](bug-restore-left-the-disks-behind.md) | it trusted logs that were never synced |
| [a failed sync counted after a restart](bug-failed-sync-counted-after-a-restart.md) | a job was delivered with one durable copy |
| [an odd file in the archive of logs](bug-odd-file-in-the-archive.md) | it ended the launcher |
| [no restart after the logs were deleted](bug-no-restart-after-logs-were-deleted.md) | nor after the meters or the clock's file |
| [a repair served unchecked parts](bug-repair-served-unchecked-parts.md) | a made-up piece went to clients until the copy had been summed |
| [a made-up part outlasted its repair](bug-a-made-up-part-outlasted-its-repair.md) | a salvage made it a checked part, and two sites fetched it from each other |
| [made-up pieces changed a product](bug-made-up-pieces-changed-a-product.md) | a site took loose pieces for a delivered product without summing them |
| [nothing vouched for a segment](bug-nothing-vouched-for-a-segment.md) | another cluster's archive was served and spread, from a folder that named no cluster |
| [an older summary passed any vote](bug-older-summary-passed-any-vote.md) | at an accepted loss, another fleet's archive counted if an earlier version had written either |
| [foreign segments outlasted their check](bug-foreign-segments-outlasted-their-check.md) | an empty one hid a real job, and later ones came back at an accepted loss |
| [foreign records won a recovery](bug-foreign-records-won-a-recovery.md) | the newest log was elected, whichever cluster had written it |
| [advice removed a last copy](bug-advice-removed-a-last-copy.md) | a refused `accept-loss` did not say to bring the fleet's own folder back |
| [advice replaced two sites at once](bug-advice-replaced-two-sites-at-once.md) | it did not say to wait for `/readyz` between two old folders |
| [a true log was called foreign](bug-a-true-log-was-called-foreign.md) | after an upgrade, the alarm said to remove the only copy of a job |
| [a host took another cluster's folder](bug-host-took-another-clusters-folder.md) | its archive replaced the real one, and delivered jobs answered 404 |
| [new bundles changed the clock](bug-new-bundles-changed-the-clock.md) | after the old ones were lost, mission time stood still or jumped |
| [swapped sites started empty](bug-swapped-sites-started-empty.md) | each beside the other's folder, so that their products were called lost |
| [one old folder undid a restore](bug-one-old-folder-undid-a-restore.md) | its records won at all sites, and dropped tokens worked again |
| [a site disowned its new folder](bug-a-site-disowned-its-new-folder.md) | a full disk took its empty database, but not its name |
| [a refusal condemned live folders](bug-refusal-condemned-live-folders.md) | if the bundles of a restored cluster were lost, each host said to move its folder aside |
| [a copy that was set aside excused a late job](bug-set-aside-excused-a-late-job.md) | the check still counted its node as a holder |
| [the coasts were mapped](bug-coasts-were-mapped.md) | damage to their cache changed products, or killed nodes |
| [a disk's errors were crashes](bug-disk-errors-were-crashes.md) | a full disk, or a mapped file that was cut short, was taken for a bug |
| [hidden pieces overfilled a store](bug-hidden-pieces-overfilled-a-store.md) | they came back after others had taken their room |
| [a reader kept the old log](bug-a-reader-kept-the-old-log.md) | a disk opened without writing its last commit again |
| [ready with one copy](bug-ready-with-one-copy.md) | a site that heard no other said that it was ready |
| [restore dropped a job for an earlier one](bug-restore-dropped-a-job-for-an-earlier-one.md) | the logs of an earlier lost fleet cost a delivered job its product |
| [a corrupt product found late](bug-corrupt-product-found-late.md) | in a large archive it could wait for days |
| [one product at a time](bug-one-product-at-a-time.md) | each lost message held up the repair of all other products |
| [no copy over a slow network](bug-no-copy-over-a-slow-network.md) | heartbeats waited behind a product, so its fetch was cancelled |
| [lost products behind new jobs](bug-lost-products-behind-new-jobs.md) | an erased site waited for hours while the lines were busy |
| [deleted on a bad read](bug-deleted-on-a-bad-read.md) | read errors, one wrong part or a wrong checksum destroyed products |
| [the clearest capture had one holder](bug-clearest-capture-had-one-holder.md) | a job that could settle lost its best, and deleted the rest |
| [a saved capture that was never used](bug-saved-capture-never-used.md) | an attempt that was back was revived only to win time |
| [check missed lost copies](bug-check-missed-lost-copies.md) | four holes and two excuses in the check of promise 2 |
| [no spare beside a station](bug-no-spare-beside-a-station.md) | no spare was made without a leader if one holder was a station |
| [spares crowded out spares](bug-spares-crowded-out-spares.md) | without a leader the copies doubled every 75 minutes, until a lone piece found no room |
| [relays were not told](bug-relays-were-not-told.md) | a piece stayed alone on a relay though its origin's loss was known |
| [saved counted a lost copy](bug-saved-counted-a-lost-copy.md) | `saved` counted a copy on a node that had failed |
| [old disks raised no alarm](bug-old-disks-raised-no-alarm.md) | sites on old disks forgot jobs with no alarm; who can tell, and when nobody can |
| [old disk won after a loss](bug-old-disk-won-after-a-loss.md) | an old disk that came back after `accept-loss` undid later jobs |
| [deposed leader deleted data](bug-deposed-leader-deleted-data.md) | orders that follow from no write had no fence |
| [one control site](bug-one-control-site.md) | a job was acknowledged on one disk |
| [files written over](bug-files-written-over.md) | `demo`, `up` and others replaced or deleted files that were not theirs |
| [a job failed while its product waited after a detour](bug-detour-to-a-silent-station.md) | every silent station may have the product, whatever the plan says |
| [a product deleted after a long outage](bug-product-deleted-after-an-outage.md) | a new leader gave jobs up before it had heard from any station |
| [emptied cluster file](bug-emptied-cluster-file.md) | a restore that was killed left the operator's `cluster.toml` empty |
| [read errors in a salvage](bug-read-errors-in-a-salvage.md) | a few failed reads in a hundred passed for damage, and cost products |
| [read errors lost the records](bug-read-errors-lost-the-records.md) | the sites made lasting damage out of errors that passed |
| [one wrong read deleted a piece](bug-one-wrong-read-deleted-a-piece.md) | it is read three more times first |
| [a clock ahead expired pieces](bug-a-clock-ahead-expired-pieces.md) | a satellite counts only the time that it has seen pass |
| [download overwrote a STAC search](bug-download-overwrote-a-stac-search.md) | only Overfly's own items are replaced |
| [two downloads shared a file](bug-two-downloads-shared-a-file.md) | the partial file is locked |
| [passing errors emptied the event logs](bug-passing-errors-emptied-event-logs.md) | a restore did not read the logs that were set aside |
| [no restore without the bundles](bug-no-restore-without-the-bundles.md) | a new cluster's clock was behind the backup's, and no command would set it |
| [a second loss revived a forgotten product](bug-second-loss-revived-a-forgotten-product.md) | it was given to the key's later job, and replaced that one's own |
| [a later loss kept the wrong segments](bug-each-loss-was-judged-apart.md) | an old disk outvoted newer records, and one key was archived twice |
| [another fleet's loss outvoted the archive](bug-a-foreign-loss-outvoted-the-archive.md) | the disk that knew of the latest loss was believed, whosever it was |
| [the first old disk to return destroyed a product](bug-first-old-disk-destroyed-a-product.md) | a product that made way for another of its key was deleted |
| [a product that was put by could not be reclaimed](bug-a-put-by-product-was-out-of-reach.md) | after one failed read, or once a second had been put by |
| [a mended copy was not read back](bug-a-mended-copy-was-not-read-back.md) | its site was ready though it could not read it |
| [a first copy was not read back](bug-a-first-copy-was-not-read-back.md) | a site was ready on a new disk that could not read its products |
| [pieces went before their product was read back](bug-pieces-went-before-their-product-was-read-back.md) | they stay now |

### Wrong answers

| | |
|---|---|
| [later segments of an ephemeris](bug-later-segments-of-an-ephemeris.md) | a manoeuvre in an OEM was ignored |
| [a cut-off leader gave a quote](bug-a-cut-off-leader-gave-a-quote.md) | a dry run did not confirm the term |
| [things that are gone](bug-what-was-shown-of-things-that-are-gone.md) | retired satellites in schedules, and expired jobs that were never admitted |
| [wide excuses](bug-wide-excuses.md) | four that the check should not have accepted |
| [a share beside plans not yet summed](bug-a-share-beside-plans-not-yet-summed.md) | a new leader took booked time for free |
| [scenes were misread](bug-scenes-were-misread.md) | bands, offsets and dates were guessed |
| [files as users save them](bug-files-as-users-save-them.md) | areas and orbits were misread without a word |
| [a nameless backup took any folder](bug-a-nameless-backup-took-any-folder.md) | a restore merged another fleet's jobs |
| [a first start was taken for a restart](bug-first-start-taken-for-a-restart.md) | the leader inferred what the host knew |
| [elements, areas and weather were misread](bug-elements-areas-and-weather-were-misread.md) | other frames, a `crs`, and a GRIB file's edges |
| [a limit on cloud passed without weather](bug-a-limit-on-cloud-passed-without-weather.md) | outside its file the sky counted as clear |
| [first tries were guessed](bug-first-tries-guessed.md) | a job was named for a wait that it never had |
| [false statements to users](bug-false-statements-to-users.md) | refusals, errors and the console's counts |
| [later orders took today](bug-later-orders-took-today.md) | two days shared the cells of one ring |
| [step only for stations](bug-step-only-for-stations.md) | a tile was offloaded only if it could also be finished on board |
| [kept capacity blamed](bug-kept-capacity-blamed.md) | an idle fleet said that it was too busy |
| [small store reason](bug-small-store-reason.md) | crosslinks were blamed for room that is kept |
| [outage refusal](bug-outage-refusal.md) | planned outages were not named |
| [horizon blamed](bug-horizon-blamed.md) | a fraction of a second counted as 30 hours |
| [a revocation whose answer was lost was reported as failed](bug-lost-answer-to-a-revocation.md) | the client looks in the audit trail |
| [a misspelt field was ignored](bug-unknown-fields-ignored.md) | in a token, a STAPI body, and the query that withdraws an outage |
| [a waking site carried out tries that had been given up](bug-given-up-tries-carried-out.md) | a change is made only if its client was still waiting, and nothing has been decided since |
| [false reasons for failing](bug-false-reasons-for-failing.md) | cloud was blamed on crosslinks, and a large output on healthy nodes |
| [settling for too little](bug-settled-for-too-little.md) | one tile that ran out of time settled all the others |
| [empty satellite was avoided](bug-empty-satellite-was-avoided.md) | one lost report kept a satellite out of all plans |
| [STAPI search ended early](bug-stapi-search-ended-early.md) | 30 hours without an opportunity ended the search |
| [STAPI more time refused](bug-stapi-more-time-refused.md) | an order was put off until a dawn that left it no time |
| [STAPI repeat refused](bug-stapi-repeat-refused.md) | a repeat during planning differed from its own first try |
| [STAPI other dates](bug-stapi-other-dates.md) | the same key a week later got 201 and the old order |
| [refusals known by their words](bug-refusals-known-by-their-words.md) | a short search blamed storage, and its suggestion was refused |
| [explained wrongly](bug-explained-wrongly.md) | a reboot as a queue, daylight as uplink, and the steps of an unused plan |
| [an analyst's cursor was refused](bug-analyst-s-cursor-was-refused.md) | an analyst's cursor got 422 after a restore |
| [a new first token broke cursors](bug-a-new-first-token-broke-cursors.md) | an analyst's cursor got 422 after the steps for a leaked bundle |
| [cursors fell at a restore](bug-cursors-fell-at-a-restore.md) | cursors fell after a restore, an accepted loss and another restore |
| [old archive hid later jobs](bug-old-archive-hid-later-jobs.md) | an archive that came back after `accept-loss` hid later jobs |
| [a forgotten job's product was delivered](bug-forgotten-job-s-product-was-delivered.md) | a new job under a forgotten key got the forgotten job's picture |
| [empty folders were a new fleet](bug-empty-folders-were-a-new-fleet.md) | a cluster on empty folders took itself for new, and answered 404 |
| [footprints as hulls](bug-footprints-as-hulls.md) | STAC and STAPI claimed seven times a river's area |
| [change from the future](bug-change-from-the-future.md) | a `--since` after the capture reported losses as gains |
| [alpha ignored](bug-alpha-ignored.md) | a capture showed the colour under a transparent part |
| [cloud of one layer](bug-cloud-of-one-layer.md) | the cloud of one pressure level was taken for the total |
| [narrow areas vanished](bug-narrow-areas-vanished.md) | a road kept a fifth of the pixels that it touches |
| [change by night](bug-change-by-night.md) | a dark capture looked like bare ground |
| [change against a neighbour](bug-change-against-a-neighbour.md) | no change was found where two scenes of one day overlap |
| [a stopped step process failed its job, and a plug-in was blamed](bug-stopped-step-process.md) | the watchdog of a station's step processes |
| [a mask was ignored beside no data](bug-mask-ignored-beside-no-data.md) | GDAL warps by one or the other |
| [a mask that was cut short was ignored](bug-mask-cut-short-was-ignored.md) | GDAL does without a mask that it cannot open |
| [environment beat an option](bug-environment-beat-an-option.md) | a command acted on another fleet |
| [plug-in results described wrongly](bug-plug-in-results-described-wrongly.md) | odd geometry, an infinite nodata, and XML in a band's name |
| [a westward scene, and an untold key](bug-westward-scene-and-untold-key.md) | a mirrored scene was not shown; an order without an answer did not say its key |
| [full batteries were called empty after a restart](bug-full-batteries-called-empty.md) | the records hear of them while the fleet is idle, and a refusal says what is only assumed |
| [a confirmation of another request](bug-confirmation-of-another-request.md) | any request with the question carried its try out, and got that try's answer |
| [STAPI misdescribed some orders](bug-stapi-misdescribed-orders.md) | 404 after a restore, GeoJSON linked as a GeoTIFF, and planned times for real ones |
| [change between unlike scenes](bug-change-between-unlike-scenes.md) | green was compared with near infrared |
| [an older mosaic passed for measured](bug-older-mosaic-passed-for-measured.md) | it had no tag to say that green stood in for its infrared |
| [a measured mosaic passed for partly green](bug-measured-mosaic-passed-for-green.md) | it had no tag either, and a lake's two bands were equal |
| [a restore guessed the later job](bug-restore-guessed-the-later-job.md) | mission time ordered two fleets' jobs of a key that the backup lacked |
| [a restore heard only the leader](bug-restore-heard-only-the-leader.md) | without the leader's log, a job in all the other logs was forgotten |
| [a restore invented jobs](bug-restore-invented-jobs.md) | the planners also log refusals and quotes |
| [a restore passed over logs](bug-restore-passed-over-logs.md) | rotated logs, links and folders that it could not list, so keys were freed |
| [the clients guessed](bug-clients-guessed.md) | what `--since` meant and when now was; and a new key went untold |
| [a repeat of the last outage](bug-repeat-of-the-last-outage.md) | it counted against the limit twice |
| [archive cursors out of order](bug-archive-cursors-out-of-order.md) | after an accepted loss, a watcher missed jobs |
| [restore misread the events](bug-restore-misread-the-events.md) | an analyst got 403, or another job's checksum |
| [an old order was not known again](bug-old-order-not-known-again.md) | the same STAPI order now makes other steps |
| [incidents out of order](bug-incidents-out-of-order.md) | an outage stayed open for good, and a withdrawn one took its jobs with it |
| [`change` looked back through a hole](bug-change-looked-back-through-a-hole.md) | cloud in a before or an after showed older changes |
| [cloud beside the order](bug-cloud-beside-the-order.md) | it counted towards a capture's cloud, and so did clear ground there |
| [uncovered ground counted as clear](bug-uncovered-ground-counted-as-clear.md) | a tile that scenes cover in part weighed in full in `eo:cloud_cover` |
| [a thumbnail's cloud was stated](bug-a-thumbnails-cloud-was-stated.md) | a large capture's figure could be over the limit that it had met |
| [a mask and an infinity were dropped](bug-mask-and-infinity-dropped.md) | a plug-in's masked pixels became data, and `--from inf` called off every outage |
| [`--since` took the first capture](bug-since-took-the-first-capture.md) | a tile that was captured later showed a change that its product already had |
| [a tile had one baseline](bug-a-tile-had-one-baseline.md) | one that lay over two earlier tiles showed an old change, or missed one |
| [small clouds showed as growth](bug-small-clouds-showed-as-growth.md) | an earlier scene was averaged before its cloud was looked for |
| [a scene's edge showed change](bug-a-scenes-edge-showed-change.md) | a scene that covered a part of a tile was averaged over too little ground |
| [a fine product showed change](bug-a-fine-product-showed-change.md) | it compared detail that the past had, and that earlier steps had taken from the present |
| [a narrow area was smeared](bug-a-narrow-area-was-smeared.md) | a tilted camera's shear grew with the window's length |
| [ground between clouds showed change](bug-ground-between-clouds-showed-change.md) | the clear part of a pixel was compared with all of its past |
| [roofs showed an old change](bug-roofs-showed-an-old-change.md) | they were taken for small clouds, so `change` looked back to an older scene |
| [bright ground showed an old change](bug-bright-ground-showed-an-old-change.md) | it was taken for cloud, although the capture was just as bright |
| [small clouds in a capture show as a loss](bug-small-clouds-in-a-capture-show-as-loss.md) | they got past `cloud_mask` |
| [equal scenes showed change](bug-equal-scenes-showed-change.md) | the present was sampled and the past averaged, and a band's `nodata` counted as a value |
| [measures were mixed up](bug-measures-mixed-up.md) | built-in steps took every fourth band for near infrared, or for the last input's |
| [an order's id was not its key](bug-an-orders-id-was-not-its-key.md) | it was percent-encoded, so a client that encoded it got 404 |
| [a repeat was called invalid](bug-a-repeat-was-called-invalid.md) | the fleet no longer had its operation |
| [an offer of HTTP/2 lost the body](bug-offer-of-http-2-lost-the-body.md) | a valid job got 422 |
| [the way to a station was overlooked](bug-way-to-a-station-was-overlooked.md) | a job that only a station could finish was refused for too few overflights |

### Security holes, crashes and hangs

| | |
|---|---|
| [a change of leader at ten times](bug-change-of-leader-at-ten-times.md) | four leaders in a row were deposed by their backlog |
| [a collected term](bug-a-collected-term-crashed-its-site.md) | freeing it crashed its site |
| [the first token went to strangers](bug-first-token-sent-to-strangers.md) | anybody could take a down site's port |
| [bursts](bug-bursts.md) | 150 orders at once deposed the leader |
| [a ping lost its batch](bug-a-ping-lost-its-batch.md) | a slow shard skipped replies, and their jobs never ended |
| [a shard that stays behind](bug-a-shard-that-stays-behind.md) | repeated submissions kept it from catching up |
| [a fork server without children](bug-a-fork-server-without-children.md) | it died when it found none to reap |
| [a vanished disk crashed its station](bug-a-vanished-disk-crashed-its-station.md) | asking for its free space raised |
| [pauses of the sites caused needless repairs](bug-needless-repairs-after-pauses.md) | each repair now has a lost pass behind it |
| [lags of the sites caused a storm of repairs](bug-lags-that-lose-slots.md) | what is late on the ground finishes in idle time while stations lag |
| [queueing spares kept every station busy for good](bug-spares-wedged-every-station.md) | a line no longer reads its whole queue for each piece |
| [the clock sped up while nodes were stuck](bug-clock-ran-on-past-a-stuck-node.md) | the supervisor sees a lag that is not over yet |
| [starved sites deposed each other while the clock ran on](bug-starved-sites-deposed-each-other.md) | a lag that makes a station silent slows the clock, and it stays slow |
| [a leader behind with its reports fell further behind](bug-unread-reports.md) | it took landed products for lost, and asked for confirmations that it could not read in time |
| [a site kept the memory of every term](bug-memory-of-ended-terms.md) | timers end with their term, and the garbage is then collected |
| [one bad message from a member did lasting harm](bug-one-bad-message.md) | what comes in is checked at the border, and against its job |
| [no loss accepted after months](bug-loss-not-accepted-after-months.md) | a site took too long to list its products |
| [a clock that was ahead](bug-clock-ahead-stopped-deliveries.md) | at low speeds it stopped all deliveries |
| [slow to plan](bug-slow-to-plan.md) | a plan that took over 5 s was always thrown away |
| [frozen planners](bug-frozen-planners.md) | stopped workers held admission for a minute each |
| [kernels compiled again](bug-kernels-compiled-again.md) | the first slow link stopped the planner |
| [shortest horizon hung](bug-shortest-horizon-hung.md) | a span of 0 s was doubled for ever |
| [one job crashed every leader](bug-one-job-crashed-every-leader.md) | a long chain recursed too deeply, and nothing kept an exception to its job |
| [a cloudy job that outlived its window](bug-cloudy-job-outlived-its-window.md) | it waited for days for a capture that could not come |
| [looks that outgrew the records](bug-looks-outgrew-the-records.md) | a job that was cloudy for weeks made every leader resign |
| [restore onto a full disk](bug-restore-onto-a-full-disk.md) | a restore onto a full disk printed a traceback |
| [backup failed after a loss](bug-backup-failed-after-a-loss.md) | `backup` failed after `accept-loss` |
| [lost archive stopped admission](bug-lost-archive-stopped-admission.md) | a lost archive could not be accepted |
| [a pause's reason could command a terminal, and two keys had no link](bug-escape-codes-and-dots.md) | reasons are printable; `.` and `..` have an address |
| [a revoked token got the rest of its download](bug-revoked-download-went-on.md) | every answer checks its token for each 64 KB |
| [idle connections used up a site's files](bug-idle-connections-used-up-files.md) | limits follow `ulimit -n`, and a shortage is not damage |
| [dry runs that wait for daylight deposed the leader](bug-daylight-on-the-loop.md) | a job's start is worked out in turns, behind the analyst's limits |
| [an invalid job froze the site that read it](bug-slow-suggestion.md) | the search for the nearest name is bounded |
| [a plain station was believed in any name](bug-stations-believed-in-any-name.md) | every message is checked against its sender's certificate |
| [sliver traceback](bug-sliver-traceback.md) | simplifying a valid area made it invalid |
| [empty pixels](bug-empty-pixels.md) | mosaics of far-apart tiles had a limit for each step, and none for the job |
| [a changed fleet was accepted with jobs under way](bug-changed-fleet-not-refused.md) | every control site knows whether jobs are open |
| [retiring a satellite crashed every leader](bug-retired-satellite-crashes-leaders.md) | what the records and the disks may still say of a node that is gone |
| [a site that died as it was promoted left two dead voters](bug-two-voters-of-a-dead-site.md) | a silent site keeps only one voter |
| [a site with a full disk kept the others from rejoining](bug-full-disk-hogs-the-learner.md) | sites take turns to be etcd's one learner |
| [a site whose clock had been ahead failed jobs after it was put right](bug-clock-that-was-ahead.md) | a station whose clock is ahead is shut out |
| [two sites that could not reach each other deposed each other for ever](bug-two-sites-depose-each-other.md) | claims are passed on, and the best-connected site leads |
| [a site that could send but not receive took the lead and kept it](bug-deaf-site-leads.md) | being in touch means hearing each other |
| [the clock ran on without a frozen or slow host](bug-clock-runs-without-its-host.md) | the clock's lease, and its slow start |
| [two seconds of a full disk ended `overfly up`](bug-full-disk-ends-the-launcher.md) | what a launcher does when it cannot write |
| [a bad sector kept a node down](bug-bad-sector-kept-a-node-down.md) | a salvage goes on without it, and keeps what may be read later |
| [a bad sector in a mapped contact table killed nodes again and again](bug-bad-sector-in-a-mapped-table.md) | the cache is checked again after a SIGBUS |
| [one short write made a record unreadable](bug-short-write-in-a-record.md) | an event is written whole, or its writer is told |
| [a start without what it found](bug-started-without-kept.md) | on a full disk, `started` was logged and its `kept` events were not |
| [a run never ended if a station ran a plug-in when its disk was copied](bug-rollback-waits-for-plug-in.md) | the injector waits only for the processes that it has stopped |
| [a node that was paused while it cached contacts hung its host](bug-paused-contact-cache.md) | a lock that only saves work is not waited for without end |
| [repairs put off for hours](bug-repairs-put-off-for-hours.md) | the wait between repairs doubled without a bound |
| [a data folder with outputs of an earlier form was accepted](bug-old-outputs-accepted.md) | format 2, and when a folder in format 1 is taken over |
| [imagery not copied](bug-imagery-not-copied.md) | `run` and `simulate` failed with `imagery`, and copies lost a scene's sidecars |
| [members were not rationed](bug-members-were-not-rationed.md) | limits on the memory, disk and time that one member can take |
| [an unreadable scene crashed satellites](bug-unreadable-scene-crashed-satellites.md) | it is refused at the start, or fails its job by name |
| [unreadable files kept a launcher down](bug-unreadable-files-kept-a-launcher-down.md) | a cached table, a log, and nodes that were slow to salvage |
| [one analyst stalled STAPI](bug-one-analyst-stalled-stapi.md) | intricate areas filled the one queue of the geometry worker |
| [a loop between cancelled contacts](bug-loop-between-cancelled-contacts.md) | such reroutes were neither remembered nor counted |
| [unconfirmed tries kept their turns](bug-unconfirmed-tries-kept-their-turns.md) | an analyst's client choked behind a load balancer |
| [tracebacks after Ctrl-C](bug-tracebacks-after-ctrl-c.md) | abandoned coroutines were closed twice |
| [an update forgot the cluster](bug-update-forgot-the-cluster.md) | its control sites, that it had run, and which keys were the operator's |
| [drawing detections starved a site](bug-drawing-detections-starved-a-site.md) | one analyst's quick looks held up the leader's loop |
| [other sites on old folders](bug-other-sites-on-old-folders.md) | an older bundle's copies were all edited, or the cluster was made anew |
| [edited cluster files](bug-edited-cluster-files.md) | two sites on a host, another clock, and a token that outlived a renewal |
| [plug-ins outgrew the radios](bug-plug-ins-outgrew-the-radios.md) | `size_limit` multiplies along a chain, and the job hung |
| [an output that stayed failed its job](bug-output-that-stayed-failed-its-job.md) | each of its pieces was judged as if it had to travel |
| [a grown piece was never stored](bug-grown-piece-was-never-stored.md) | radios took more than a node could make durable in time |
| [a station sent pieces too large to store in time](bug-a-station-sent-grown-pieces.md) | a line took eight times what a radio takes, under the same deadline |
| [a grown spare stalled a station](bug-grown-spare-stalled-a-station.md) | a piece that could not be stored in time got no second copy |
| [an empty format file stopped a host](bug-an-empty-format-file-stopped-a-host.md) | damage to it and its spare was read as format 0 |
| [a file of the user was overwritten](bug-users-format-file-was-overwritten.md) | a `format` without a number counts as lost only where nodes have run |
| [a scene kept nodes from starting](bug-scene-kept-nodes-from-starting.md) | each node judged every scene as it started |
| [the weather was the user's own file](bug-the-weather-was-the-users-file.md) | once it was moved, jobs failed and satellites did not start again |
| [a fault on a full disk killed the launcher](bug-a-fault-on-a-full-disk-killed-the-launcher.md) | a mapped file had holes |

### Other broken promises

| | |
|---|---|
| [radios followed what their nodes had heard](bug-radios-followed-what-their-nodes-had-heard.md) | new orbits set a job back without a cause |
| [taken room had no true cause](bug-taken-room-had-no-true-cause.md) | after variation, a lost end or a chain of jobs |
| [a camera given up too early](bug-a-camera-given-up-too-early.md) | a lone job took a slower plan for nothing |
| [surplus copies that stayed](bug-surplus-copies-that-stayed.md) | an overloaded fleet kept five copies of a piece for hours |
| [an order for spares that never left](bug-an-order-for-spares-that-never-left.md) | it counted as given, though it had no route |
| [room taken while a job closed](bug-room-taken-while-a-job-closes.md) | the ledger changed only after the write |
| [a large order took every turn](bug-a-large-order-took-every-turn.md) | its owner's standing order lost a period |
| [a lost product kept sites unready](bug-a-lost-product-kept-sites-unready.md) | its loss was forgotten whenever a site was down |
| [a repair stopped admission](bug-a-repair-stopped-admission.md) | one site's copies took every line |
| [an update overwrote the bundles](bug-update-overwrote-the-bundles.md) | jobs under way could then never end |
| [stored long after a pause](bug-stored-long-after-a-pause.md) | pieces that had lain in a socket were logged as stored too late |
| [a second copy with no second station](bug-second-copy-without-a-second-station.md) | the check asked for one |
| [a download ignored the line](bug-download-ignored-the-line.md) | what one site fetched for a client crossed at no rate |
| [slow turner dropped a capture](bug-slow-turner-dropped-a-capture.md) | only the latest start was tried |
| [first start blamed](bug-first-start-blamed.md) | a first start is no fault |
| [late piece pushed another out](bug-late-piece-pushed-another-out.md) | it gives way, and a delayed command or a push by jitter is logged |
| [start put off unlogged](bug-start-put-off-unlogged.md) | a short delay can cost a night |
| [a slow plan hid an outage](bug-slow-plan-hid-an-outage.md) | trouble was looked for from the plan's end, and not from the job's first try |
| [a wait for a plan was lost with its leader](bug-wait-for-a-plan-lost-with-its-leader.md) | the next one admitted a job that was late, and named no cause |
| [a fault passed for lateness](bug-fault-passed-for-lateness.md) | a restart hid a missed contact, and a job lost its capture with no event |
| [repairs built on a missing copy](bug-repairs-built-on-a-missing-copy.md) | a second copy was not overdue, though a repair needed it |
| [repairs booked a busy processor](bug-repairs-booked-a-busy-processor.md) | each put a late step back in the slot that its satellite could not keep |
| [data freed before the end was logged](bug-freed-before-the-end-was-logged.md) | a new leader answered reports before its inherited jobs had had their turns |
| [no room for a spare](bug-no-room-for-a-spare.md) | an overloaded fleet that had lost half its satellites left a piece alone for over three hours |
| [repairs chased a slow processor](bug-repairs-chased-a-slow-processor.md) | each left no slack after an end that kept slipping |
| [a lone piece in a surge](bug-lone-piece-in-a-surge.md) | a lost custody signal put it last in line for a spare |
| [the check missed a loss before the slot](bug-check-missed-a-loss-before-the-slot.md) | it rejected a true excuse, since no repair gave the slot up |
| [slack made a job late](bug-slack-made-a-job-late.md) | it cost a pass, and the next was after the deadline |
| [slack got a retake refused](bug-slack-refused-a-retake.md) | only a repair asked again without it |
| [a restart gave the room for spares to the wrong outputs](bug-restart-misplaced-spares.md) | captures that had never left a satellite filled its neighbours, and two outputs that had lost a holder stayed alone for six hours |
| [lost product taken for slow](bug-lost-product-taken-for-slow.md) | the wait for slow pieces ends before the deadline |
| [noise waived promise 5](bug-noise-waived-promise-5.md) | a late or failed job must still be named |
| [delivery waited for a doubt](bug-delivery-waited-for-a-doubt.md) | a doubted site is asked again at once |
| [slow step kept to its figure](bug-slow-step-kept-to-its-figure.md) | no step is booked for less than its figure |
| [check rejected a fault after cloud](bug-check-rejected-a-fault-after-cloud.md) | it allowed that only after an overrun |
| [wait at the leader blamed](bug-wait-at-the-leader-blamed.md) | a try that was sent again for its ticket looked held up |
| [a suspended step took a later slot](bug-suspended-step-took-a-slot.md) | it still counted as in turn |
| [a new leader forgot spent energy](bug-new-leader-forgot-spent-energy.md) | it knew only the plans under way |
| [three gaps in the flight limits](bug-flight-gaps.md) | energy outside slots, a forgotten attitude, and lost gauges |
| [a slow step took a later job's energy](bug-slow-step-took-energy.md) | it is cut short at the margin, and booked again for longer |
| [a slow step failed its job on full batteries](bug-slow-step-failed-on-full-batteries.md) | a plan pauses for a refill, and a large battery has a wider margin |
| [a slow chain was cut in its own slots](bug-slow-chain-was-cut-in-its-own-slots.md) | a step may draw in any slot of its job, and a late job books all of its steps as slow |
| [a slow chain had all its margin or none](bug-slow-chain-had-all-its-margin-or-none.md) | a late job books its other steps for as long as it has time for |
| [a slow step was cut twice](bug-slow-step-was-cut-twice.md) | a late job first tries the margin of a second cut, and the case that is left |
| [a host was down just before a booking](bug-host-was-down-before-a-booking.md) | what an unsure satellite assumes, and the slack that ground control keeps for it |
| [a lost gauge outran the slack](bug-lost-gauge-outran-the-slack.md) | commands bring a satellite its own last report of its charge |
| [slack was called a low battery](bug-slack-was-called-a-low-battery.md) | a refusal that is only for the slack says so |
| [an assumed charge was called a low battery](bug-assumed-charge-was-called-a-low-battery.md) | a satellite got its better report back only with a command |
| [unanswered contacts cost no energy](bug-unanswered-contacts-were-free.md) | the record had only those that both ends pointed for |
| [stranded data took booked room](bug-stranded-data-took-booked-room.md) | on a relay, and of a job that was booked far ahead |
| [slow uplink](bug-slow-uplink.md) | commands were taken to need no time |
| [pass withdrawn from its station](bug-pass-withdrawn-from-its-station.md) | its satellite could not be told |
| [contact opened in an outage](bug-contact-opened-in-an-outage.md) | held-back commands used it |
| [no new capture for a stranded product](bug-no-new-capture-for-a-stranded-product.md) | a job failed that a new capture would have delivered on time |
| [a new leader forgot verdicts](bug-new-leader-forgot-verdicts.md) | a cloudy look was saved only with a new plan, and a failed try not at all |
| [a site served on a standing clock](bug-site-served-on-a-standing-clock.md) | nothing grows old while time stands, so it went on hearing its leader |
| [a handover kept a job for an hour](bug-a-handover-kept-a-job-for-an-hour.md) | the wait after an outage was also given after a mere change of leader; why 10 s remain |
| [named for a wait before the fault](bug-named-for-a-wait-before-the-fault.md) | a client was taken to have waited since before any site was down; why the rest stays |
| [a site lost its sockets](bug-a-site-lost-its-sockets.md) | it answered 503 for ever, and another fleet could delete them |
| [surplus on an origin](bug-surplus-on-an-origin.md) | ground control kept asking the one holder that could not delete |
| [late command revived a job](bug-late-command-revived-a-job.md) | a command that came hours late revived an ended job |
| [STAPI limit missing](bug-stapi-limit-missing.md) | a refusal kept only its reason |
| [detections across the antimeridian](bug-detections-across-the-antimeridian.md) | what was drawn past 180° counted as not on Earth |
| [plug-in grid too large](bug-plug-in-grid-too-large.md) | the smallest grid, with wide pixels, counted as too large |
| [storage logged as a new plan](bug-storage-logged-as-a-plan.md) | a job that waited for a repair was said to have had one |
| [unexplained incidents were repeated](bug-unexplained-incidents-repeated.md) | each of them took every later setback |
| [a restarted fleet took reserved ports](bug-restarted-fleet-took-reserved-ports.md) | ports are claimed in blocks, by name |
| [product sites did not hear a station](bug-product-sites-did-not-hear-a-station.md) | a product that is stuck goes by way of the leader |
| [a product site took no job data](bug-product-site-took-no-job-data.md) | no third site was tried if the leader was one of the two |
| [a product was stranded at its station](bug-product-stranded-at-its-station.md) | it counted as on the ground, so it never came down again |
| [a new leader gave up on a station at once](bug-new-leader-gave-up-on-a-station-at-once.md) | the wait for a product had no start |
| [repeats choked a slow network](bug-repeats-choked-a-slow-network.md) | stations pushed a small product again twice a second, until its last pieces never crossed |
| [etcd's leader sent only small packets](bug-etcd-leader-sent-only-small-packets.md) | it stayed in office, and no write committed |
| [a raised spare share failed jobs](bug-raised-spare-share-failed-jobs.md) | a repair was held to the whole job's need |
| [kept without a start](bug-kept-without-a-start.md) | the record broke the contract, and the check counted an unreadable copy |
| [learned for another figure](bug-learned-for-another-figure.md) | an old ratio was applied to a figure that had been corrected |
| [a sound plan taken for broken](bug-sound-plan-taken-for-broken.md) | the estimate forgot that a station keeps what it passes on |
| [a test of Ctrl-C in a background shell](bug-ctrl-c-test-in-a-background-shell.md) | the study inherited an ignored SIGINT |
| [a repair forgot a failed plug-in](bug-a-repair-forgot-a-failed-plug-in.md) | word of the failure came while its attempt was being replaced |
| [every report redid the job](bug-every-report-redid-the-job.md) | three fixes went over the whole plan for each report, and a leader that was behind got more reports |
| [doubts bred requests](bug-doubts-bred-requests.md) | each doubted answer had all the stations of its job asked again |
| [too many signs of life](bug-too-many-signs-of-life.md) | Node's `fetch` hung up on the `100 Continue` of a fifth question |
| [a station could not read a product](bug-a-station-could-not-read-a-product.md) | it stayed one of its two sites, and repairs landed there again |
| [a scene that vanished](bug-a-scene-that-vanished.md) | the nodes read the user's own file, and now read a copy |
| [tiles shared their tries](bug-tiles-shared-their-tries.md) | four that had each failed once counted as one that had failed four times |
| [a low battery was told wrongly](bug-low-battery-was-told-wrongly.md) | a step that was cut short had no detail, and a first start was called a restart |
| [tries that were not made](bug-tries-that-were-not-made.md) | nodes that had had a read error were avoided at any price |
| [an order link that got 422](bug-an-order-link-that-got-422.md) | a search's own link lacked a field |
| [an IPv6 address was taken](bug-an-ipv6-address-was-taken.md) | its host crashed at every start |
| [the client misread answers](bug-the-client-misread-answers.md) | a wrong URL meant no such job, and a 429 meant bad input |
| [three outputs went unchecked](bug-three-outputs-went-unchecked.md) | a long error, a nested feature and a plan named `.gz` |
| [half an event ended the stream](bug-half-an-event-ended-the-stream.md) | the client decoded a line that was cut short |
| [the job page misled](bug-the-job-page-misled.md) | a picture that never came, a silent download, and times without a date |
| [the leader before the last was not named](bug-leader-before-last-not-named.md) | only the site that replaced it counted it as faulty |
| [a merge misordered events of one time](bug-merge-misordered-events-of-one-time.md) | lines that had been set aside were placed by their times alone |
| [a restore missed jobs in the logs](bug-restore-missed-jobs-in-the-logs.md) | a compressed log was read in part, and older logs showed no reused key |
| [an unreadable product stopped a backup](bug-an-unreadable-product-stopped-a-backup.md) | it is fetched, like a damaged one |
| [detections were called an image](bug-detections-were-called-an-image.md) | the fleet no longer had their plug-in |
| [a second client restarted the time](bug-a-second-client-restarted-the-time.md) | the first try was forgotten once one client had heard a refusal |
| [a forgotten product kept out the next](bug-a-forgotten-product-kept-out-the-next.md) | a site asked by key whether it had a large product |
| [a new job taken for an ended one](bug-a-new-job-taken-for-an-ended-one.md) | after an accepted loss, nodes refused a key that they remembered as ended |
| [a later job's empty command was ignored](bug-an-empty-command-was-ignored.md) | it counted as issued at 0, and so before a forgotten job's end |
