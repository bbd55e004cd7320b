# Credits, slow satellites and stated waits

## A crowd made admission collapse

Forty analysts sent twice what `examples/small.toml` bears, for a minute. With one core for each site the fleet decided 45% of its usual rate, and had not recovered 157 s later. With two it fell to 5%.

- Each analyst could queue two seconds of work for two workers, so forty could queue 40 s. Their tries timed out.
- A plan that was ready while no try waited was made again: 5,154 plans gave 1,253 admissions.
- The gate closed only once the leader's messages lagged, and let each sender through twice a second at each site.
- A try that was turned away had first read the tokens, crossed to the site's main process and been parsed there.

| option | result |
|---|---|
| A share of the queue for each analyst, alone | No better, and one election. |
| That, and a gate that closes on any full queue | 77% with two cores a site. It still collapsed with one. |
| Credits that the leader states with each answer, kept in the API process | 79% in one run, and calm 95 s later. One try of 44,700 timed out. |
| That, with the last credits kept from the leader's own site | 102% in one run, and calm 82 s later. No try timed out. |

Under ten times the load it collapsed again, for another reason. Late answers made clients open more connections, each valid handshake earned two more, and the leader's API process spent 0.7 to 0.9 of its core. It also carries etcd's traffic.
Commit `443c88a4` let clients' handshakes come more slowly the later that loop ran, down to 30 a second. The fleet then decided 70 jobs a second of its usual 74, in a run that we stopped after its minute.
But 800 clients behind one address then had 121 of 686 calls unanswered with no fault, and a looser tuning failed both trials. So the next commit took it out, and that collapse is open.

The machine was shared, and the usual rate moved by a fifth within a run, so the last step's own gain is not certain. The leader's core is the limit: its main process takes 0.4, its planner 0.3 and its API process 0.2.
In the simulator, 400 jobs took 404 plans and 400 tries at the leader under twice the load, and 405 and 405 under ten times.

A statement is "so many more than you have open", so the leader keeps no account of the sites, and a lost answer leaks nothing. Every site is told of the same free places. That overshoots, so credits cover only half of the queue.

What we got wrong at first:

- A burst that comes before any statement fills the whole queue. The credits then kept every other sender out until it had drained. A sender's excess no longer counts against the others.
- A shard forgot a job whose later tries all stayed at the sites, and its record began too late. The leader now remembers the jobs that it turns away beside those of the sites.
- On paper, with credits alone the queue is never full, so no job would be refused after half of its deadline. Such a job may overdraw by one, and is refused if the queue is crowded.

`Retry-After` may reach a minute only for a client that states its wait. Of any other, ground control assumes that it is back within 20 s.

The intake and the throttle remain. They go when the sequencer gives each kind of work a share.

## Slow satellites

A cluster at speed 1000 on five cores [failed 821 of 1,144 jobs](weeks-and-months.md). Telemetry's `lags` could not serve: one overrun sets it for ten minutes, and one stall of a machine at speed 120 sets it everywhere.
So a satellite is slow only once overruns, but for the longest, have cost it 15% of twenty minutes. It then says so unasked, since an idle one would otherwise be silent and be given work.

Jobs that were admitted before the hosts slowed are still given up four hours after their deadlines, as promised.

## A wait that spans a restart

A site that had restarted counted none of a stated wait from before its start towards `not_before_s`, and took all of it off the deadline. It now believes the client for as far back as any site has run.
Believing it across a stop of the whole fleet would take captures too early, since that clock stands meanwhile.
