# Who is down, and one incident for each fault

## The problem

The ground believed whoever reported a missed contact. With all of Kestrel's stations dark for an hour, each of them missed every
satellite that came by, and any two of them made a verdict. And an operator was shown failures, of which a day under 5% churn
has 39,000, since a satellite that is down is missed at every contact.

## Blaming the right end

A miss now says when a contact last came up at its witness, and whether the witness had another one up. A witness that misses four
peers in a row, which no sound witness has missed, is blamed in their place.

Kestrel, simulated, with 700 jobs in 3.5 hours, 5% churn, and all 14 stations dark from 1:30 to 2:30. The beliefs are those at 2:30.

| | satellites believed down | really down | suspected, or down | stations believed down | delivered | refused | late |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 231 | 10 | 394 | 0 | 630 | 70 | 1 |
| now | 6 | 10 | 6 | 14 | 509 | 191 | 0 |

The six are those of 1:30, since no word can come meanwhile. Six minutes later the ground is right about 10 of 11.

**The truth costs refusals.** The old ground admitted jobs onto stations that were dark, and they happened to be back in time. Now no
job has a plan while no station works. We considered planning from the time at which the stations are expected back, and did not build
it: a job would be admitted on a hope, which promise 5 is there to prevent.

**What makes a false verdict.** Once the check was stricter, two swarm seeds in 15,000 had a job made late by the belief that a sound
satellite was down. So we counted the verdicts in 500 seeds of the swarm's sparse and slow fleets:

| the witnesses | true | false |
|---|--:|--:|
| at least one had another contact up | 622 | 0 |
| none had | 158 | 4 |

So two witnesses are enough only if one of them had another contact up. Otherwise it takes three misses, of which no two come in a row
from one witness, and a job that loses its plan to such a verdict names the witnesses too. That left one false verdict in the same
seeds, against a station that had met four dead satellites in a row, in a fleet of eight.

Two smaller rules came from comparing incidents with faults:

- A satellite in a blackout goes on writing telemetry, which comes down afterwards. The ground took the first such message for the end of
  the outage, and the satellite's later misses for its neighbours' faults.
- A contact that was due just before a restart is reported missed just after it. Two of those made the satellite down again.

A new leader also takes over the misses that have not made a verdict yet. In one seed a satellite was dead for two hours
while each of three leaders held one miss against it, and a piece stayed alone for too long.

## Expecting a relay back

Three in four outages under churn are reboots of 2 to 20 minutes, and a relay needs nothing that a reboot loses. So a plan that needs
a dead relay only later stands until that relay is overdue. These are means over four churn seeds of the whole reference day, simulated
before the joint search: `python -m benchmarks overload main --seed N --set 'policy.detection.expected_back_s = 0'`.

| expected back after | new plans | jobs planned again | p95, min | p99, min | TB moved |
|---|--:|--:|--:|--:|--:|
| never | 4,458 | 2,361 | 69.8 | 93.1 | 102.8 |
| 700 s | 3,819 | 2,169 | 69.4 | 93.8 | 103.2 |
| **1,300 s, kept** | 3,632 | 2,132 | 69.6 | 93.7 | 102.7 |

It saves 19% of the new plans, and at least 17% on each seed. We had hoped for a shorter tail too, and there is none: the difference in
p95 runs from -1.1 to +1.2 between seeds. We did not trace why; a dropout is now repaired 20 minutes later, which must cost some of the
gain. Two jobs were late in one of the four days at 1,300 s, and none in the other eight.

## Incidents

Only an outage or an alarm opens an incident at once. Every other failure is evidence for an incident about its nodes at its time, and
becomes one itself only if none turns up. The record's `failure` events are as they were, since the promises rest on them.
`overfly report` compares a run's incidents with its faults.

| run | faults | failures | faults with one incident | with several | with none | incidents with no fault |
|---|--:|--:|--:|--:|--:|--:|
| the reference day with its churn, simulated | 647 | 38,656 | 647 | 0 | 0 | 0 |
| the same day with 280 missed windows | 280 | 902 | 279 | 1 | 0 | 1 |
| the small fleet on real processes, with five kinds of fault and a dark hour | 12 | 372 | 12 | 0 | 0 | 0 |
| the swarm's first 120 seeds, without those with noise | 948 | | 514 | 57 | 377 | 20 |

On the reference day the median outage became an incident 126 s after it began, and all 1,815 jobs that were planned again are named in
one. In the swarm, faults may last a second, overlap on several sites, or strike while nobody leads. A `damage` fault there is an outage
and an alarm, which is half of the 57.

**What did not work at first.**

- Misses that came down only after their satellite's restart each became an incident, up to 12 for one fault in the dark hour. A miss
  now belongs to the next outage of its peer, if the peer was not heard from in between.
- With a fixed wait of 5 minutes, the real run showed 22 lost contacts and then withdrew them, since a small fleet's station takes longer
  than that to miss four passes. A miss now waits until both of its ends have been heard from, and none was withdrawn.

**Not tried:** keeping incidents in the replicated records. They would outlast a leader, but cost the leader's commits a share of each
fault's evidence, for something that no promise needs. `overfly.log` has their history.
