# The standing contact plan

**The problem.** Two terminals a satellite and 30 antennas can use a small part of what geometry offers. The
choice sets how fast data moves, and every node must reach the same choice from the fleet file alone.

Figures are from `benchmarks/contact_plan.py`, on a busy host. *Up*, *across* and *down* are p50 / p95 minutes
on an empty fleet: an order to a satellite, a 900 MB tile between two satellites that saw one target, and a
450 MB product to the ground. No choice here was judged by the wait of whole jobs. That came later, and
dense fleets such as Kestrel now get their crosslinks in another way: see `slots.md`.

## What was built

- **Crosslinks**: greedy by volume per second of terminal, over encounters with each satellite's nearest few
  (found with a grid). Weak links get the time that strong ones leave.
- **Passes**: turns of two minutes, each to the satellite in sight that has waited longest.
- **Blocks** of two hours, planned independently. Cutting every contact at the border would unlink the whole
  fleet at once, so the time around a border is planned by itself, and both blocks keep the contacts that span
  it. That plans 26% more time than is kept.

| fleet, one day | CPU | crosslinks | TB each way | up | across | down |
|---|---|---|---|---|---|---|
| Kestrel | 14.5 s | 187,895 | 424 | 2.1 / 6.4 | 42.6 / 51.8 | 5.7 / 13.5 |
| Kestrel's hardware, 48 satellites | 0.6 s | 13,387 | 10 | 1.2 / 10.2 | 57.2 / 110.5 | 6.8 / 22.9 |
| Planet's 207 satellites, June 2022 | 4.6 s | 41,034 | 287 | 1.8 / 15.9 | 47.9 / 102.6 | 6.6 / 27.2 |
| ten times Kestrel | 225 s, 528 MB | 1,178,931 | 8,242 | 1.0 / 3.7 | 30.4 / 44.1 | 3.6 / 8.8 |

Kestrel's 14.5 s was taken with five times as much work as cores; a quiet host took 8.6 s with the first
tuning. Seven tenths of it is the search for each encounter's best window. Inlining that search's helpers and
dropping reference counts gained nothing (0.44 and 0.47 s a block, against 0.44).

## Tuning, on 12 hours of Kestrel

| change from the first tuning | crosslinks | TB | up | across | down |
|---|---|---|---|---|---|
| none: 10 neighbours, no extra cost, discount 0.6, turns of 120 s | 103,970 | 214 | 2.0 / 5.9 | 43.1 / 51.8 | 5.5 / 13.7 |
| 6 neighbours | 102,236 | 213 | 2.1 / 6.3 | 43.1 / 51.9 | 5.5 / 13.5 |
| 20 neighbours | 106,017 | 211 | 1.8 / 5.6 | 43.3 / 51.8 | 5.6 / 13.7 |
| extra cost of 100 s a contact | 99,368 | 213 | 2.0 / 6.1 | 42.9 / 51.9 | 5.6 / 13.4 |
| extra cost of 300 s | 94,397 | 212 | 2.0 / 6.1 | 42.8 / 51.9 | 5.5 / 13.5 |
| no discount on repeats | 104,826 | 216 | 2.0 / 6.1 | 43.2 / 52.0 | 5.6 / 13.8 |
| turns of 60 s (35 TB down, against 45) | | | 1.9 / 5.9 | | 5.1 / 12.7 |
| turns of 240 s (51 TB down) | | | 2.0 / 6.1 | | 6.0 / 14.1 |

Kestrel hardly cares. We took 8 neighbours and an extra cost of 300 s, since every contact is a session to set
up. The discount is for flocks, whose close companions would otherwise talk only to each other: without it,
*across* on Planet's fleet is 60.3 / 127.2, and at 0.3 it is 46.3 / 94.6 for 13% less volume.

**A wrong guess: that longer, slower links would carry tiles across sooner.** The median of 43 minutes is about
half an orbit, when two satellites that parted meet again. Weighing rate by a power `p`, on 8 hours:

| p | median Mbps | TB | 900 MB across | 225 MB across |
|---|---|---|---|---|
| 3 | 96 | 143 | 43.2 / 52.0 | 28.6 / 38.6 |
| 1 (kept) | 96 | 142 | 43.2 / 51.9 | 28.4 / 38.0 |
| 0.1 | 89 | 130 | 42.7 / 53.0 | 27.9 / 38.0 |
| 0.01, 20 neighbours | 47 | 75 | 50.4 / 68.9 | 33.7 / 46.4 |
| -0.3, 20 neighbours | 21 | 32 | 86.0 / 129.2 | 35.6 / 47.8 |

The size of what crosses matters far more than any of these, which points at piece sizes and the choice of
captures rather than at the plan.

## The charge per hop

Mean hops and wait of a letter from a Kestrel satellite to the ground. The first guess, 5 s, did little.

| charge | 0 s | 5 s | 15 s (kept) | 30 s | 60 s |
|---|---|---|---|---|---|
| hops | 6.1 | 5.6 | 4.8 | 4.0 | 3.1 |
| wait, s | 143 | 144 | 152 | 172 | 213 |
