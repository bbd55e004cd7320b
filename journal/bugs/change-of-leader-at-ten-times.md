# A change of leader at ten times Kestrel took five tries

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

## The problem

Ten times Kestrel ran on 20 machines at speed 15, with 2,844 live jobs, 140 stations and seven shards. A tenth of the satellites lost power, and then the sequencer's machine.
Its successor was elected 9 s later, planned nothing, and was deposed. So were three more. The fifth held on, 80 s after the fault. All times here are wall times.

In a second run one site was starved of processor time, and two sequencers at other sites lost their terms.

## The causes, and what was done

| what was seen | cause | fix |
|---|---|---|
| The other sites missed the first two leaders 5 s after their own timers had last fired. | That is how long a stand-in speaks. A shard's stream was read for as long as its buffer had data, which may be 2 MB, and the shards were commanding a thousand inherited jobs. Single turns took up to about 12 s. | A stream keeps the loop for 50 ms at most. |
| Nothing was planned. | Requests to plan wait in the same streams, behind those commands. Seven shards make them faster than one sequencer sends them. | Work on many jobs waits for an echo after every 40 deeds, with two echoes under way. |
| The shards kept 64% of their controllers, and fewer with each term. | Any deed that was unconfirmed cost its job the controller, and a sequencer that is behind has many. | Commands, messages to stations and logged failures are done again. Only another event, or an order to delete, costs the controller. |
| New leaders called 79 and 102 stations silent, and logged dozens of failed handshakes. | A port accepted one connection in each turn of the loop. A station gives up a call after 2 s. | A port accepts 16 in a turn. A hundred callers took 103 turns before. Plain stations also connect while the winner is still loading its jobs. |
| The first turns of a term were long. | For each satellite that was down, the log of incidents judged all 140 stations. In a simulation that was 2.2 of the watch's 2.6 s, under the profiler. | It looks up the one satellite. |
| The starved site's profile showed it taking office. | Just after a stall a site counts as reaching all others, and it has heard no leader. | It does not stand against another until it has listened again. |
| Found by reading. | A write of 1 MB takes many turns to reach the API process, and timed out if they were long. | The time limit is counted in 25 looks. |
| Found by reading. | etcd loses what it has passed to a leader that then fails. The sequencer's calls timed out, and it resigned. | They go to etcd's next leader: see below. |

Each fix but that of the incidents has a test. Their gains on many machines were not measured one by one.

## Calls that outlast etcd's leader

A barrier can always be proposed again. A commit cannot, since a leader that was only paused may pass on the first copy much later, after newer writes.
So each batch of the sequencer writes the key `batch`, and expects the revision that the batch before gave it. Of two copies, at most one then holds.
The copy is sent only when the local etcd shows a leader of a later term. Sending it after a fixed time would double the load on an etcd that is merely slow.
The time limit is as it was, and a write whose outcome is unknown by then still ends the term.

Five real sites wrote such batches and read, and etcd's leader was paused eight times.

| | other sites at which a call failed |
|---|---|
| before | 32 of 32 |
| after, in each of two runs | 0 of 32 |

The first batch of a term, and the few writes that are in no order, are not proposed again.
At first each waiting call asked etcd for its leader by itself. They now share their looks, since hundreds may wait.

## What did not help

**A starved site that hands over the lead of etcd** is the commit "Try having a starved site hand over the lead of etcd". The leader was stopped for 450 ms in every 500, for 20 s.
It handed over in one trial of four, after 7 s. Raft replaced it in the others, and in all six trials without the change that ran to their end.
Trials that ran two at a time on three busy cores had failed calls with and without it, hundreds in two of those with it.
Three that ran alone, without it and with the shared looks, had none. So it was removed.

## Wrong guesses

- That the stand-in could not speak to 140 stations beside a busy loop. The logs show that it did, for its full 5 s.
- That sending the ledger to 50 planners was costly. It is a tenth of the recovery's samples.

## The third run

With those fixes there was one election, and deliveries went on. But admission paused for 12 s and then for 10 s, and for most of a minute only about three plans were made in a second.
Plans are throttled while reports wait, and reading reports had only 7% of the sequencer's samples. Three more changes followed. None has been measured on many machines by itself.

- The reports' turn may last 200 ms, and not 50, if the rest of the loop's turn took as long. Everything else then waits longer.
- The `incident` events of one heartbeat are one write. Each was synced by itself, which a profile of running threads does not show.
- Looking up 2,470 avoided nodes took 0.46 ms for each route search. Looking up only the difference from the last search takes 0.08 ms.

## What remains

Taking office still grows with the jobs. For 3,101 real plans of 12.7 kB, decoding takes 0.48 s of CPU, the ledger 0.91 s and the quotas 0.36 s, and every planner builds that ledger too.
With a second to miss the old leader, a pause of under 5 s has not been shown. A standby that follows the ledger would save most of this, at the price of that memory and work at a second site.
