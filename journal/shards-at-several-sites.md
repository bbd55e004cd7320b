# Shards at several sites, which outlive the sequencer

## The problem

Shards were children of the leading site, and ended with its term. Ten times Kestrel needs seven of them, beside the sequencer, its API, its etcd and its planners, on a machine of eight cores.
And a new leader built every controller again, and routed every command again, which took 14 s of CPU for 1,660 live jobs.

## Why it is safe

The promise is that no job has two controllers that can both act, and that nothing is reserved twice.

1. **A shard acts only through a sequencer.** It writes, logs and sends nothing itself. So a shard that is cut off or paused can do what a dead one can. No lease and no clock is needed.
2. **A sequencer has one open stream for each slot,** and closes it before it starts an heir. A summons is good for one call, so a stream never goes on after a gap.
3. **Only the latest sequencer can write,** or give an order that follows from no write. That is the old fence, and it is unchanged.
4. **A shard is resumed only if nobody else has had its slots.** Each term records its shards' seats, with its own number, and an heir gets its jobs only once the records name it.
   A new sequencer believes that entry only if it bears the term that its own election replaced. A term that recorded nothing, because it had one shard, was of an earlier release or was cut short, so voids all seats.
5. **A controller is kept only if it was settled:** no write of its job was under way, and the sequencer had confirmed that all its deeds were done, but for those that can be [done again](bugs/change-of-leader-at-ten-times.md). Its record and its plan's revision must also be those in the records.
   Any other job is inherited from the records, exactly as when a shard dies. So nothing that was in flight needs a rule of its own. A job that only waited for a planner hears that there was no plan, and asks again.
6. **A controller never learns less than it knew.** It believes a report only if the node has not restarted since. A new sequencer used to know of no restarts, which was harmless beside controllers that knew of no reports.
   It now takes over the failure detector of the shard that had heard most. The shards heard prefixes of one sequence, so that includes what all the others know.
7. **The ledger comes from the records alone,** as before.

## What costs only time

| what is lost | what makes up for it |
|---|---|
| telemetry on its way to a sequencer that dies | A restored controller sent every command again, and so got new reports. A kept one does not. So a station keeps what it has sent until a heartbeat says that the shards have it, and sends it to the next leader. |
| word that a node has failed | The shard compares the new sequencer's verdicts with its own. |
| more than the stations keep | A shard that has had no sequencer for 20 s keeps no controller. |
| a reply | The sequencer replaces a shard whose request it has left unanswered for a minute, or for half an hour if that queues for the planners. So it does one that is silent for a minute. |
| word that a shard has been replaced | It ends after a minute without a sequencer. |

## Choices

These were weighed on paper, and only the first of each was built.

| question | chosen | not chosen |
|---|---|---|
| How does the stream cross? | The shard calls the sequencer's site, with its own site's keys. | Its site relays the bytes. That puts a station's loop, which syncs disks, into every round trip. |
| What of work in flight? | Restore those jobs. | Send the requests again. Each kind would need its own test of whether it had been done. |
| What times out? | The stream. | Each request. A reply that came late would then leave a committed plan with nobody to save it. |
| How do stations' reports travel? | News goes to the shard's site, and repeats go by the leader. | All of them direct. A cut between a station and that site would then hide a product from a leader that hears the station. |
| And submissions? | By the sequencer, as before. | Direct. A submission needs the sequencer four times in any case, for its turn, its key, its plan and its write, and the gate for a shard that is behind is there. |
| Where does a lone shard run? | With the sequencer, and it ends with the term. | At another site. A small fleet would then depend on two sites, to save a restore of milliseconds. |

## What went wrong on the way

- **A shard got its jobs twice** (swarm seed 1000001063). Closing a lost shard's link woke the recovery that waited for it, which began the term in the middle of the replacement.
- **Two late jobs were not named** (1050000058 and 1101000052). A shard that was lost during a recovery counted as a new time without a leader, which hid the long one before it.
- **Shards stayed where they were first put,** by a leader that had heard few sites yet. An idle shard now moves to a site that has come up. One with jobs moves only if its site has three more.
- **A busy new leader let nobody in.** 135 stations called it at once, and it accepted one in each turn of its loop, so each handshake timed out. Its new shards were then given up every ten seconds,
  and admission paused for 55 s. A site now accepts many callers in a turn, and a shard calls again.

## The pause in admission

`benchmarks change_of_leader examples/kestrel-x10.toml --jobs 1700` killed the leader three times. All 140 stations had four cores, on a host with over twice as much work as cores.

| kill | shards resumed, of 7 | controllers that they kept | elected after, s | each shard had admitted a job after, s |
|--:|--:|--:|--:|--:|
| 1 | 7 | all | 4.2 | 6.4 to 9.1 |
| 2 | 6 | all | 5.3 | 8.1 to 10.4 |
| 3 | 5 | all | 5.6 | 9.2 to 12.2 |

That misses the aim of 5 s. Each worker's first plan took 1.7 to 3.4 s, and later ones under 70 ms. In a profile, the first took 1.8 s of CPU, nearly all for the satellites' tracks.
In a cluster, idle workers now keep those up to date. The benchmark runs on one host, so it does not show what that gains.

A new sequencer still decodes every plan, since passes, quotas and exchanges need them. These are its costs for 3,101 real jobs of that fleet, at 12.7 kB each.

| step | µs a job, before | now |
|---|--:|---|
| decoding | 203 | 138, since the garbage collector skips the parts of a plan |
| checking that the fleet has its resources and nodes | 81 | the plan is no longer unpacked a second time, which took 63 |
| entering it in the ledger | 272 | the same |
| quotas and passes | 91 | the same |
| the analysts' shares | 319 | after the term has begun |

## The sequencer's cost

At ten times Kestrel on 20 machines, the sequencer took 35 ms a job at 22 jobs a second. Its profile is flat, so many small things were taken out of it. They were not timed one by one.

- Each message of telemetry, and each heartbeat of 140 stations, had caused a write to every shard. Changes that give a shard nothing to do now wait for its next message, and a heartbeat that tells nothing new is passed over.
- Shards sign their own warrants, and what is learned is published every 20 mission seconds.
- Hosts that only plan are asked first, since the site's own workers shared their cores with the sequencer.

The writer's batches were left as they are. At 2,000 keys and 1 MB, one holds about 75 new plans.

## What is left

- The sequencer shares its process with its station, and all telemetry and telecommands pass through it.
- An admission makes four round trips between its shard and the sequencer. With distant sites, that lengthens each turn of an analyst's batch.
- An exchange waits only a heartbeat for a shard, so none succeeds across a round trip of more than 250 ms.
