# Journal

Why Overfly is as it is: each page has a problem, the options with their figures, and the guesses that were wrong.
Figures and names are of their time. What is true today is in [the manual](../docs/README.md).
A page is *current* if its decision or finding still stands, *replaced* if a later design has taken its place, and *never released* if its code is only in the history.

## The decisions that shape Overfly

1. [Reserve everything before saying yes](planner.md), and place a job by [one search](one-search.md) over cameras, processors and routes.
2. [Keep two holders of what cannot be replaced](custody.md), and [repair only what a fault touches](repair.md).
3. [Treat the contact plan as published data](new-orbits.md), which is mended and never made again.
4. [Order all writes through one sequencer](sequencer-and-shard.md), and follow jobs in shards.
5. [Let etcd order commits, and trust it with nothing else](damaged-records.md).
6. [Book room as it is used](room-as-it-is-used.md), and let jobs [share exposures](exposures.md).
7. [State identity and versions as fields](codec.md).
8. [Run the same cores for real and in simulation](simulation-swarm.md), under [a check that shares no logic with them](audit.md).

## Every decision

| page | subject | status |
|---|---|---|
| **Structure** | | |
| [seven concepts](seven-concepts.md) | rebuilding the planner and ground control without changing one event | current |
| [sequencer and shard](sequencer-and-shard.md) | the leader in two halves that speak only by messages | current |
| [shards in processes](shards-in-processes.md) | slots, epochs and replacing a shard; half the leader's loop, for a quarter more in all | current |
| [shards at several sites](shards-at-several-sites.md), [hosts that only plan](hosts-that-only-plan.md) | shards that outlive the sequencer; planners on any number of machines | current |
| [link shards](link-shards.md) | telemetry is verified by shards and travels in batches; one key a write notes what has been read | current |
| [shards send their own commands](shards-send-their-own-commands.md) | streams from each shard to each station, and why a replaced shard is still harmless | current |
| [new orbits](new-orbits.md) | versions of the fleet, and a contact plan that is mended and not made again | current |
| [hails](hails.md) | reaching a satellite that knows none of its passes | current |
| [satellites' timelines](satellite-timelines.md) | orbits by when they hold, and work that does not grow with the updates | current |
| [joining and leaving](joining-and-leaving.md), [shipping the contact plan](shipping-the-contact-plan.md) | a roster that only grows; each block made once | current |
| [a stated fleet file](a-stated-fleet-file.md) | a start changes the fleet only on an operator's word, which hosts carry to the leader | current |
| [codec](codec.md), [migrations](migrations.md), [eras](eras.md) | formats that can be added to; one door for old data; which history a job belongs to | current |
| [one table of holders](one-table-of-holders.md) | who holds a piece, and blame that follows from typed breaks | current |
| [what is left to delete](what-is-left-to-delete.md) | a search for dead and repeated code, and why it found little | current |
| [a change that CI refused](a-change-that-ci-refused.md) | which of it was kept, and the commit that has the rest | current |
| [subfolders and typed events](subfolders-and-typed-events.md) | folders by subject, and a type for each line of the log | current |
| [where the time goes](where-the-time-goes.md) | the main job by process, phase and call, beside its limit | current |
| [the leader by duty](the-leader-by-duty.md) | what the busiest thread does, what was moved out of it, and what stands between it and speed 240 | current |
| [what a shard spends](what-a-shard-spends.md), [cold caches](cold-caches.md) | the processor time of shards and of satellites, and what lost | current |
| [what is left in the sequencer](what-is-left-in-the-sequencer.md) | its messages for each job, and why plans as bytes and joined telecommands were not built | current |
| [loans on fifty seeds](loans-on-fifty-seeds.md) | loans of storage against taking booked room | current |
| [timeouts](timeouts.md) | fifteen wall times, and their order | current |
| **Planning** | | |
| [the order of the planner's tries](the-order-of-the-planners-tries.md) | one list of fallbacks, and refusals as types | current |
| [true refusals](true-refusals.md) | telling capacity that has run out from capacity that is kept | current |
| [the planners' cost](the-planners-cost.md) | a quarter less with the same plans, and what less search would gain and cost | current |
| [counter-offers](counter-offers.md) | the earliest deadline that would fit, at less than the cost of a plan; lifting the fair share | current |
| [contact plan](contact-plan.md) | which windows become contacts | current |
| [slots](slots.md) | a dense fleet's crosslinks, matched by the news that they pass on | current |
| [booked passes](booked-passes.md) | station antennas on demand, and how word of a pass travels | current |
| [planner](planner.md) | placing and routing a job | **replaced** by [one search](one-search.md), but for the reservations and the routing |
| [shorter waits](shorter-waits.md) | prices, and the express lane | current |
| [one search](one-search.md) | overflights, processors and aggregator by one objective; what was tuned, and where the rest of the latency lies | current |
| [finishing on the ground](finishing-on-the-ground.md) | which jobs get the passes, lines and processors of the stations | current |
| [shared tiles](shared-tiles.md) | how orders that crowd a place share cells, and why that at first filled the lines | current |
| [merging where the cells lie](merging-where-cells-lie.md) | three sites for each place, when sharing pays, and the price of lines that are booked ahead | current |
| [products as inputs](products-as-inputs.md) | how a job reads the product of another, which may be under way, and what keeps that product | current |
| [moves](moves.md) | which routine jobs make way for an urgent one, and why lost word of it does no harm | current |
| [exchanges](exchanges.md), [patient work](patient-work.md) | better plans after admission, for urgent jobs and for those that wait | current |
| [bargains](bargains.md), [the order of a crowded queue](the-order-of-a-crowded-queue.md) | which job should make way; who goes first at dawn | current |
| [triage](triage.md), [batches](batches.md) | sharing the planners after a mass failure, and among a thousand customers | current |
| [round trips](round-trips.md) | etcd's leader, the roll call, the witness and the tokens at real distances; work taken off the leader | current |
| [slow answers](slow-answers.md) | work that belongs to a question, and not to one try | current |
| [when a source is needed](when-a-source-is-needed.md), [asking before booking](asking-before-booking.md) | a source's times follow from its readers; the pool checks before it admits a cell | current |
| [the tail of a day in daylight](the-tail-of-a-day-in-daylight.md) | where the slowest orders wait, and a rule by which slow ones share sooner | never released |
| [the collapse at the peak](the-collapse-at-the-peak.md) | handshakes that made contacts late, and guards that follow a cluster's lag | current |
| [the bound](the-bound.md) | how many jobs a cluster takes after a trouble, and what happens past its ceiling | current |
| [credits](credits.md) | why a crowd made admission collapse; keeping jobs off satellites that are too slow | current |
| [admission with one owner](admission-with-one-owner.md) | admitting at the sequencer alone; who goes first in a crowd | current |
| [following the ledger](following-the-ledger.md) | where the pause at a change of leader goes; sites and planners that follow; idle chatter | current |
| [room as it is used](room-as-it-is-used.md), [exposures](exposures.md) | fitting a dawn's jobs into the stores and the cameras | current |
| [head of the queue](head-of-the-queue.md), [mending](mending.md), [cheaper repairs](cheaper-repairs.md) | less planning for crowded places, lost conflicts and repairs | current |
| [repairs in a crowded queue](repairs-in-a-crowded-queue.md) | why some were slow or failed | **never released** |
| [what urgent jobs wait for](what-urgent-jobs-wait-for.md) | what might still shorten them | current |
| [repair](repair.md) | what a failure costs a job, and what helps | current |
| [the tail under churn](the-tail-under-churn.md) | many ideas measured at once, and the few that helped | current |
| [overload](overload.md) | why load and churn jammed the fleet, the backlog that prevents it, and the way out | current |
| [storage](storage.md) | booked against held; who waits where cameras are crowded; keeping a stranded job's room reserved | **replaced** for most room by [room as it is used](room-as-it-is-used.md) |
| [flight limits](flight-limits.md) | turns and batteries without reservations of their own; what a satellite assumes when it starts; crowded cameras at dawn | current |
| [planned outages](planned-outages.md) | keeping plans clear of a node that will be out | current |
| [light and cloud](light-and-cloud.md) | when a job starts, commands that wait on the ground, and what a forecast saves | current |
| **In orbit** | | |
| [custody](custody.md) | two holders, without receipts that travel; one owner for copies; a relay's trail | current |
| [pieces by real bytes](pieces-by-real-bytes.md), [signed outputs](signed-outputs.md) | outputs that outgrow their plans; proving who made a piece | current |
| [outputs that lose every copy](outputs-that-lose-every-copy.md), [tokens in the clear](tokens-in-the-clear.md) | two open risks, and the options that were weighed | current |
| [late is not lost](late-is-not-lost.md), [a day on twelve machines](a-day-on-twelve-machines.md) | why the satellites' hosts stayed overloaded, what cured that on one machine, and what is left at full size | current |
| [lone pieces](lone-pieces.md) | lending unbooked storage for a second copy | current |
| [lone pieces on the ground](lone-on-the-ground.md) | confirming copies between stations; one sync for many pieces; deletes that came back | current |
| [slots after a cut](slots-after-a-cut.md) | how long to book a step that a battery has cut short | current |
| [orders and incarnations](orders-and-incarnations.md) | why orders are kept in memory only | current |
| [pauses](pauses.md) | how a satellite knows that it was frozen | current |
| [real bytes](real-bytes.md) | large pieces written beside the loop; a linear pacer; products sent by the API process | current |
| [wake-ups](wake-ups.md) | one wake-up for a timer on a slowed clock; why idle rounds stay; a quick reader for Overfly's own bundles | current |
| [wire and radio](wire-and-radio.md) | BPv7 and TCPCLv4, paced on a fast clock | current |
| [other DTN nodes](other-dtn-nodes.md) | reading what real nodes send, and a job through HDTN | current |
| [a satellite's processor time](what-a-satellite-costs.md), [its memory](a-satellites-memory.md), [fewer telecommands](fewer-telecommands.md) | where they go, and what was saved | current |
| [packs](packs.md) | one row for the pieces of an output, and the counts that guard a job's cost | current |
| [guards](guards.md) | how much slack plans need for real processes | current |
| [previews](previews.md) | a small picture of each capture, in time that no job has booked | current |
| [imaging](imaging.md) | real pixels, the same on every machine; coasts, clipping and resolution | current |
| [stated pixels](stated-pixels.md), [captures with the delivery](captures-with-the-delivery.md) | a product states its resolution, its bands and when it was captured | current |
| [one baseline](one-baseline.md) | `change` without a memory in orbit, what is new, and stated cloud | current |
| [change](change.md) | a difference of NDVI, and the heuristics that it replaced | **replaced** by [one baseline](one-baseline.md), but for the difference of NDVI |
| [cloud mask](cloud-mask.md) | what four bands can tell, on real labelled scenes | current |
| **On the ground** | | |
| [ground records](ground-records.md) | etcd on disks that may be old or empty | **replaced** by [damaged records](damaged-records.md), but for the rules of a start |
| [archive](archive.md) | keeping etcd small | current |
| [stations and lines](stations-and-lines.md) | stations that take commands; a line that keeps its rate and its slots | current |
| [copies and slots on full lines](copies-and-slots-on-full-lines.md) | which lost product goes first; repairs that keep clear of it; why full lines lost slots | current |
| [damaged records](damaged-records.md) | why etcd only orders commits, and the records are kept beside it | current |
| [reads through the log](reads-through-the-log.md) | why etcd's own reads are not trusted, and what a barrier costs | current |
| [one path for products](one-path-for-products.md) | parts, places and the phases of a delivery | current |
| [preconditions](preconditions.md) | keeping an abandoned try from undoing a later change | current |
| [backups](backups.md) | one moment, copied while serving; what a restore must assume | current |
| [expiry](expiry.md), [object store](object-store.md), [a year's records](a-years-records.md) | tombstones and a policy; products in S3; starting on a large archive | current |
| [a bin and known stores](a-bin-and-known-stores.md) | deletions that can be undone for a week; which store has a product | current |
| [setbacks](setbacks.md) | naming a job only when a fault sets it back; a full store that spares the job on plan | current |
| [who is down](who-is-down.md) | blaming the right end of a silent contact; expecting a relay back; one incident for each fault | current |
| [elections](elections.md) | waiting for a winner for as long as it needs, and no longer | current |
| [lag is no failure](lag-is-no-failure.md) | a stand-in that speaks for a busy station | current |
| [cost of the records](cost-of-the-records.md) | what the API and etcd take; a roll call in place of an entry in the log | current |
| [the governor's ceiling](governor-ceiling.md) | a clock that settles at what the host can bear; why more planners lost | current |
| [an overloaded sequencer](an-overloaded-sequencer.md) | keeping its backlog from feeding itself | its throttle is **replaced** by [shares](shares.md) |
| [shares](shares.md) | three queues in place of the throttle; why plans are not passed as bytes; a crowd's handshakes | current |
| [a slow leader](a-slow-leader.md), [status reads](status-reads.md) | sparing the leader's loop | current |
| [processes and disks](processes-and-disks.md) | 494 processes that sync, on one machine | current |
| [damaged disks](damaged-disks.md) | proving that a key is absent; why damage restarts a node | current |
| [security](security.md) | what closes each door, and what it costs | current |
| [request limits](request-limits.md) | what a stranger or an analyst could make the leader do, and what stops it | current |
| [quotas](quotas.md) | keeping room for a modest analyst beside a greedy one | current |
| [learning](learning.md) | learning what steps and links really do, the margins that follow, and a time that is met nine times in ten | current |
| [variation](variation.md) | steps, outputs and links that do not keep to their figures, and who is blamed | current |
| [lateness](lateness.md) | keeping the booked order, and telling a late step or piece from a lost one | current |
| [plug-ins](plug-ins.md) | running the user's code so that it can fail only its own job | current |
| [own processing](own-processing.md) | trying a plug-in on a scene, its parameters, and a detector on each tile | current |
| [paused senders](paused-senders.md) | frozen time that counted as airtime, and a check that missed it | current |
| **What people touch** | | |
| [ordering](ordering.md) | areas, dry runs and STAPI | current |
| [order desk](order-desk.md), [catalogue](catalogue.md) | orders in parts, standing orders and webhooks; finding products by place | current |
| [rehearsals](rehearsals.md) | the dry run of an order in parts, and how large a part may be | current |
| [items and other programs](items-and-other-programs.md) | describing a product where it lies; what GDAL, STAPI's client, ION and webhook receivers need; frozen lenders | current |
| [schedules and forecasts](schedules-and-forecasts.md) | handing out each node's hours ahead, and taking in denied passes and GRIB | current |
| [opportunities](opportunities.md), [own certificate](own-certificate.md) | listing overflights off the leader, and ordering one; the API under the operator's certificate | current |
| [the map](map.md), [habits](habits.md), [paced batches](paced-batches.md) | ordering in a browser; dates, titles and a light client; a batch over its fair share | current |
| [studies](studies.md) | comparing fleets over seeds, and running them on Dask | current |
| [the operator's view](the-operators-view.md) | knowing that a host is dead; a rule for what binds; exporting the demand | current |
| [console](console.md), [what it did not know](bugs/the-console-said-what-it-did-not-know.md) | showing what only the leader knows, and no more | current |
| [live latency](live-latency.md) | splitting a running fleet's waits by cause and by customer | current |
| [contact formats](contact-formats.md) | exports for ION and HDTN | current |
| **Checking** | | |
| [the trail and alerts](trail-and-alerts.md) | an audit trail that agrees with the records and does not grow; pausing admission; what to page on | current |
| [audit](audit.md), [swarm](simulation-swarm.md) | a check that can disagree with the nodes; faults that nobody thought of | current |
| [checking in batches](checking-in-batches.md) | fitting the check of 90,000 jobs into memory | current |
| [the desk in the check](the-desk-in-the-check.md) | judging the jobs that no client's history has | current |
| [damage campaign](damage-campaign.md) | damaging real nodes' files under load, and knowing from outside that they have healed | current |
| [checks under faults](checks-under-faults.md) | what clients saw of real fleets under faults, bursts, read errors and a proxy | current |
| [the fault check of the new parts](fault-check-of-the-new-parts.md) | shards, exposures, new orbits and the order desk, as their clients saw them | current |
| [the fault check of removals and fleet changes](fault-check-of-removals-and-fleet-changes.md) | batches, expiry, an object store, and nodes that come and go | current |
| [fault check before 0.3.0](fault-check-before-0.3.0.md) | what clients saw of that release under faults | current |
| [rolling upgrades](rolling-upgrades.md) | upgrading one host at a time | **never released** |
| [changed tests](changed-tests.md) | whether each test that was changed is as strict as before, and what was restored | current |
| [kept seeds](kept-seeds.md) | why a bug is kept as a scenario and not as a seed; the test that catches each | current |
| [unusual inputs](unusual-inputs.md) | fleets and jobs far from the reference day, and what they showed | current |
| [input formats](input-formats.md) | one way to check input, what fuzzing found, and what ties a data folder to a fleet | current |
| [RPC](rpc.md) | one typed way for processes to call each other, and why it is not gRPC | current |
| [benchmarks](benchmarks.md) | which are kept, and the commit that has the rest | current |
| [one machine for ground control](one-machine-for-ground-control.md) | the stage, a crowd, real distances and a slow machine as benchmarks; what the sequencer spends its time on | current |
| [set-up](set-up.md) | compiling the kernels in a pool, their cache, and where the start of a fleet goes | current |
| [two pools](two-pools.md) | where the time of CI went; comparing the logs of two commits | current |
| [simulation speed](simulation-speed.md) | how a simulation is spread over cores, what limits it, and what did not help | current |
| [simulated overload](simulated-overload.md) | charging ground control for its work, by a model | current |
| **Results** | | |
| [results](results.md) | the runs behind the README, and the targets that were missed | current |
| [half the cost](half-the-cost.md) | the reference day with shards, its roofline, and days with crowds | current |
| [weeks and months](weeks-and-months.md) | long runs with changes of the fleet, and the first month that was played to its end | current |
| [baseline](baseline.md) | the first version that ran the reference day | current |
| [alternatives](alternatives.md) | against contact graph routing, and against sending raw captures down | current |
| [real constellation](real-constellation.md) | Planet's orbits, from an element file | current |
| [scale](scale.md), [full size](full-size.md), [many machines](many-machines.md) | ten times the fleet; real gigabytes; real hosts | current |
| [lending](lending.md) | planning at other sites | **replaced** by [hosts that only plan](hosts-that-only-plan.md) |
| [ten times on real processes](ten-times-on-real-processes.md), [what grows with the fleet](what-grows-with-the-fleet.md) | what gave way with 4,800 satellites, in order; what would limit twenty times | current |

## Bugs

[What the bugs taught](bugs/README.md) leads to a page for each, and [their index](bugs/index-of-bugs.md) sorts them by mechanism. [What the fixes cost](what-the-fixes-cost.md) has their sum.
