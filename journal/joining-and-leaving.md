# Nodes that join and leave while the fleet runs

## The problem

Only orbits could change without a stop. One frozen `Fleet` is passed to nearly everything, arrays are sized by it, and compiled code tells a station from a
satellite by `node >= satellites`.

## How nodes are numbered

These were weighed by reading the code. Only the last was built.

| option | what it would take |
|---|---|
| Give a new node the next place in every array | Every kernel and slice that counts on satellites coming first would change, on the main job's hottest paths. |
| Keep empty places for later nodes | Every fleet would pay for them, and they would run out. The ledger would still have to be laid out again for a new node's hardware. |
| Let places be local to one roster, and number nodes apart from that | Messages and records already name nodes. A contact table is indexed anew, and the ledger and planners are built again. |

So a node has a lasting number, for a host's shared memory and for addresses, and a place in arrays, which for a station rises as satellites join.
Each core's `Fleet` follows its almanac in place. The leader begins a new term, which rebuilds the rest by a well-tried path.

## Leaving

A version is fixed before anybody knows when its nodes will be empty, and the contact plan must follow from the versions alone. So the time of the removal is
the one field that is filled in later, and the plan does not depend on it. A leaving node keeps its contacts for the ten days that the plan is published,
and nobody points for them once it has retired. That wastes its peers' terminals for those days.

Other hardware is settled in the same way. Until then plans count on the worse of the old and the new.

## Pruning

A version that only gave orbits is merged into a later one after eleven days. Versions that changed the roster stay, and the plan beyond ten days is mended from
the last of those, since a node that has joined and then lost its disk knows only that plan. A year of refreshes then takes within 10% of the room of a month.

## Measured

CPU seconds on a crowded machine, for ten satellites added, ten retired and a station added:

| | 40 satellites | Kestrel | ten times Kestrel |
|---|--:|--:|--:|
| the request, in kB | 12 | 124 | 1,239 |
| what each node is sent, in kB | 1.1 | 1.2 | 1.2 |
| reading and comparing the file | 0.07 | 0.02 | 0.23 |
| mending a block of two hours | 0.03 | 0.33 | 7.9 |
| building a planner again | 0.00 | 0.01 | 0.06 |
| contacts in that block: a new satellite, and an old one | 36, 52 | 51, 110 | 20, 112 |

- With 40 satellites on real processes, the dry run took 4.6 s and the change 3.6 s, where listing the versions took 1.4 s. The new term began 0.16 s after
  the commit, and the new nodes had started after 0.74 s.
- A simulated week of 40 satellites under 5% churn, with 13 refreshes, three manoeuvres, four satellites added, four retired and a station added: all 700 jobs
  were on time, and every promise held. p95 was 51.7 minutes against 46.9 without the changes, and p50 16.4 against 16.7, in one run each.
- Eight simulated hours of Kestrel with a whole week's manoeuvres, joinings and retirements: none of 2,940 admitted jobs was late or failed, and every promise held.
  Nine of the ten leaving satellites were empty within 57 minutes. The tenth had dropped out for four hours, which put the removal off by 98 minutes.

## What went wrong

- The new term counted as a fault of the leader. In 8 of 140 swarm seeds, all without faults, jobs were logged as held up at admission. The leader now keeps
  all messages for its next term, so no try is lost and none has to be allowed for.
- With no notice, a job that was six minutes from its end was planned again, and then repaired three times. A plan that is done with the node in 90 minutes now stands.
- At ten times Kestrel a new station got two contacts in two hours, since a satellite's radio counted as taken during any opening at another station.
  Its own openings may now overlap those.
- A hop between two stations was taken for a contact that had been lost, as soon as either station changed.

## What is left

- A new satellite gets only idle terminals, which in a dense fleet are few.
- Links, batteries and operations cannot change, nor can a satellite gain a terminal.
- Storage is reserved in shares of a store. After a store shrinks, older plans count for too little until they end.
- A satellite without crosslinks is still out of reach if it moves far at a given time before its next pass, or is erased after a long drift.
  No contact may take place without word at both ends, so only its old passes could bring that.
