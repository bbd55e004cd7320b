# Each satellite has its own timeline

Versions were one chain, ordered both by commit and by effect. That swapped, erased and revived burns, and the work grew with every update.
Kestrel needs 960 updates a day.

## The design

- A version gives its satellites their whole timelines from its start on, with all planned manoeuvres. So it may begin before an earlier version.
- Every node keeps every version, and each costs a mending and a word to every satellite. So their number is bounded: after 20 in a day,
  updates wait in the records and share one version an hour, or one in ten minutes if a satellite moves by over 5 km.
- Adding contacts takes work for the whole fleet, and trimming only for the satellites that moved. About two versions a day add contacts to
  the whole plan. The others only trim, or add for the next 16 hours if they move a satellite by over 50 km.

The rules are in `ground/sequencer/updates.py`. The lines of `--changes`, and changes of nodes, each still make a version that adds contacts everywhere.

## What was not chosen

- A loop in place of the recursion ends the crash. But each node would keep 10,000 versions, and each block would take as many mendings.
- Mending each block straight from the first version takes constant work, but loses contacts that an earlier version added and a job has booked.

## Measured

All figures are for Kestrel, with each satellite given its own orbit twice a day, on a shared machine.

`python -m benchmarks fresh_orbits` played all 14 days at `7825b0da`: 13,440 updates in 356 versions, of which 266 were kept, in 1.4 MB.
A day took 169 s of processor time at first, and about 400 s from day 12 on. The run was stopped before its closing check had ended, and [its record was false](bugs/the-fortnight-recorded-contacts-that-were-not-flown.md).

With that mended, the small fleet's fortnight passes the check: 1,120 updates, and 140 jobs of 140 delivered. So does one day of Kestrel, whose check takes 9 s.
Kestrel's whole fortnight takes over an hour on one core, and has not yet been seen through to its check. Its first eleven days took 150 s to 290 s each.

The rules alone, without a simulation, took all 13,440 updates. The work for a new block grows over the ten days for which a plan is published, and then stays level.

| day | versions kept | making one block from nothing |
|---|---|---|
| 1 | 43 | 1.8 s |
| 7 | 187 | 6.5 s |
| 11 | 283 | 9.1 s |
| 14 | 265 | 9.7 s |

Those 265 versions were then restored from a backup, and `overfly up` ran Kestrel on them twice, at speed 10 on three cores. Each run delivered six jobs of six within 20 mission minutes.
In the first, it served after 207 s, and all 494 nodes had the latest version. That run logged 565 overruns, four silent stations and a traceback that was not kept. The second logged no traceback.
