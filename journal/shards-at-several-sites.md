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
5. **A controller is kept only if it was settled:** no write of its job was under way, and the sequencer had confirmed that all its deeds were done. Its record and its plan's revision must also be those in the records.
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
| Where does a lone shard run? | With the sequencer, and it ends with the term. | At another site. A small fleet would then depend on two sites, to save a restore of milliseconds. |
