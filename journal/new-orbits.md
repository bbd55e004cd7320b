# New orbits while the fleet runs

## The problem

Fresh elements needed an empty, stopped fleet. Every reservation is in terms of the contact plan, and that plan is chaotic: each choice follows from
all earlier ones. Merely planning Kestrel with a margin of one more kilometre changes 29% of its crosslinks and 87% of its passes in six hours.

## Margins or trimming

| | costs a run without changes | a refresh of up to 1 km for each satellite |
|---|---|---|
| margins of 1 km for each satellite | 0.31% of the crosslink volume, and another plan | should trim nothing, but a manoeuvre still needs trimming |
| trimming | nothing: the plan is the same | of one block, slows 11,444 of 25,729 crosslinks by 0.04% in all, and cuts 1 of 803 passes |

Trimming won. The other is in "Plan contacts with a margin of a kilometre for each satellite"; its effect on latency was not measured.
Since nearly half of all crosslinks are slowed, a slower rate cannot count as a loss. A hop is lost only if a whole contact of such hops would
overrun by more than one guard time. A capture likewise may begin one guard time late.

## The design

A version is only the new elements and their start. Each node mends the plan from those by the same pure function, so what must reach a satellite is
64 bytes for each new orbit. Nodes keep their numbers in every version, and a version names nodes, so nodes can later be appended or retired in place.

- **Planning afresh beyond some horizon was rejected.** A satellite with an empty disk knows only the first plan, and would share no contact with a new one.
  So beyond ten days each version mends the first plan. Those of its contacts that are still legal are the way by which word arrives.
- **The world is kept apart from what nodes know.** A run's radios and cameras have every version from the start. A trimmed contact lies within the old one,
  so it needs no word. An added one opens only if both cores had heard in time, and the record applies the same rule to their `fleet_heard` events.
- **There is no protocol for catching up.** Every heartbeat and all telemetry have a digest, and the leader sends what is missing.

## Measured

One block of two hours of Kestrel, which takes 1.7 s of CPU to plan on a busy machine:

| change | CPU to mend | crosslink volume | pass volume |
|---|--:|--:|--:|
| each satellite by up to 1 km | 0.10 s | 99.96% | 99.99% |
| each by up to 10 km | 0.36 s | 99.6% | 99.9% |
| each by up to 500 km | 0.39 s | 79% | 94% |
| each by up to half an orbit | 1.0 s | 109% | 98% |
| one by 40°, which keeps 52 contacts of 111 | 0.31 s | 99.7% | 99.9% |

At ten times Kestrel a block takes 23 s to plan, 17 s to mend after a refresh and 4 s after one manoeuvre.

- Six simulated hours of Kestrel, with 2,250 jobs, 5% churn and no notice of any change: eight refreshes set back 1 of the 1,786 jobs that were under way,
  and two manoeuvres set back 4 and 1. None was late or failed, and every promise held.
  In one run each, p95 was 71.0 minutes against 70.3 without the changes, and both refused 22 jobs.
- A refresh reached half of Kestrel's nodes in 4 minutes and all in 8.
- Thirteen simulated days of 24 satellites that drift by up to 190 s, with 25 versions and one erased satellite a day: all 156 jobs were on time, ten of them
  ordered a week ahead. An erased satellite had all versions again within 210 s of its return.
- On Kestrel's real processes, with 100 jobs and three crowded cores, a dry run took 3.4 and 6.4 s, and the change after it 1.2 and 1.8 s.
  A satellite's own memory went from 10.5 to 12.0 MB over two versions, having risen by 0.8 MB in about as long before.

## What went wrong

- Fleets with batteries were at first given no new contacts, to spare the energy. The swarm left a satellite without crosslinks with no contact at all.
  An added contact must now be paid for, and its battery be full again, within its block.
- Contacts were added only for a satellite that had just lost one, or was far from its first orbit. One whose wrong elements were put right was neither.
- Satellites were told in order of name, so one that manoeuvred at short notice could wait eight minutes. Those that move furthest now go first.

## What is left

- A process mends the blocks that it needs on its own loop, unless another has. The leader logged an overrun during the dry runs above. At ten times Kestrel
  the blocks must be mended apart, before the commit, and word must spread from satellite to satellite.
- Nodes keep every version for good, and a satellite that may have been erased is sent them all.
- A legal contact is kept however slow it has become, which is the 79% above.
- A satellite without crosslinks can be left with no pass that it knows of, if it is erased after a long drift or manoeuvres far without notice.
