# Opportunities, and an order that names one

An analyst could not ask when a place can next be seen. STAPI's search answers that with whole dry runs, up to twenty for a page, all on the leader's planners.

## Where the search runs

| option | what it costs | |
|---|---|---|
| Dry runs, as STAPI has | The leader's planners, for each entry and at each change of the map's form | no |
| A thread of the site | The leader's interpreter, since SGP4 holds its lock | no |
| A worker process of the desk | A first call would load numba, and the orbits would go with each request | no |
| A thread of the desk | The desk has numba loaded already, runs behind every node, and reads the records itself | chosen |

The last column was reasoned, and only the chosen option was built. The planner's `Scene` was split, and the desk uses its base, `OverflightSearch`. Fifteen seeds of the swarm gave equal logs across that change.

These are CPU seconds for Kestrel's 480 satellites, with no positions computed beforehand, from one run on a busy machine:

| search | seconds |
|---|---|
| A point, 10 and 100 opportunities | 0.29 and 0.43 |
| 1,309 tiles, of which 100 stand for all | 0.48 |
| A point that is never seen | 1.9 |
| 1,309 tiles that are never lit | 3.5 |

The first version searched 14 days in any fleet, and the last two rows took 10 and 19 s. A search now covers 1,440 satellite-days, and says where it ended.
On the tutorial's fleet, with all of its processes on three cores, twelve clients got 18 lists of 50 a second from one token. A dry run's median went from 29 to 58 ms meanwhile.

## What it means to name one

A window alone would not do, since overflights overlap, and the planner would take another satellite at another angle. So a capture may name its `satellite`. `Sky` applies that in one place, and the audit checks it.
An id has the satellite and the times, so nothing is stored. Its window is a minute wider at each end, for new elements.

Two guesses were wrong. One angle for each entry would have misled, since the planner captures as soon as it can, at the edge of the view. So the list gives the range.
And an id first lacked the `--max-off-nadir` of its search, so the wider window allowed a steeper view than was listed.

The list is geometry. Of 30 opportunities on the idle tutorial fleet, dry runs took 29, each with its own satellite. The other was about to end.
