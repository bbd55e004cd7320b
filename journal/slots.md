# Crosslinks in slots

**The problem.** Under churn the slowest jobs lose 8 min to relays that fail, and a third terminal would take 10 min
off the p95 (`the-tail-under-churn.md`). Yet the greedy plan left Kestrel's two terminals idle 18% of the time, in
slivers too short for a contact.

## Result

A dense fleet now gets equal slots, staggered between a satellite's terminals. Each slot is a matching, in which a pair
is worth its rate times the news that it would pass on (`orbits/slots.py`). The figures are of simulated slices of about
three hours, each with its own churn, and the same code but for the contact plan.

| wait p50 / p95 / p99, min | slices | greedy | slots |
|---|---|---|---|
| reference day, 5% churn | 40 | 39.3 / 72.8 / 96.6 | 38.0 / **69.8** / 91.8 |
| its urgent jobs, p95 | | 70.7 | 65.7 |
| three generated maps, 5% churn | 24 | 41.3 / 85.9 / 156.2 | 40.1 / 82.6 / 157.7 |
| reference day, no faults | 12 | 36.6 / 60.8 / 76.8 | 35.5 / 60.1 / 75.3 |
| four other maps at twice the load, 5% churn | 16 | 57.8 / 147.1 / inf | 56.1 / 142.6 / inf |

Most of the gain is in repair: the slowest jobs lose 5.1 min to relays and not 7.6. Jobs also move 9% less data.
The aim of 60 min is still far off.

| a day's plan | CPU | crosslinks | median Mbps | TB | up | across | down |
|---|---|---|---|---|---|---|---|
| Kestrel, greedy | 9.5 s | 207,273 | 96 | 453 | 1.4 / 5.0 | 42.5 / 51.0 | 5.3 / 13.2 |
| Kestrel, slots | 13.0 s | 307,969 | 72 | 394 | 0.6 / 2.5 | 43.2 / 52.5 | 4.7 / 12.2 |
| ten times Kestrel, slots | 235 s, 1.2 GB | 3,167,276 | 200 | 8,254 | 0.5 / 1.9 | 25.8 / 38.9 | 2.0 / 3.7 |

The columns are those of `contact-plan.md`. Whole jobs were not run again at ten times.

**What it costs.** Searches see more contacts, so planning takes 12.6 / 172 ms at p50 / p99, and not 12.1 / 132. Sessions
are cheap: the small fleet, idle on real processes, took 161 s of CPU for 2,409 contacts and 162 s for 4,909. An hour
and a half of Kestrel's busy time with churn, on real processes and a busy host, kept speed 120 and every promise, with
a p95 of 66.8 min, planning at 12.9 / 192 ms, 915 s of CPU and a start-up of 25 s.

## Options tried

They are in `9728089`, and were removed in `694c007`. The *tail* here is the mean wait from about the 88th to the 98th
percentile, against the greedy plan's, on 32 slices. Its standard error is 0.3 min.

| design | terminals busy | tail, min |
|---|---|---|
| slots, by rate alone and a discount on repeats | 98 to 100% | -1.3 |
| **slots, by rate and news, four sweeps** | 97% | **-2.0** |
| the same, both terminals repointing at once | 97% | -0.9 |
| contacts of 120 s at any time, packed by belief propagation | 90% | -1.5, for three times the CPU |
| greedy, with volume to the power 0.6, which makes contacts shorter | 82% | -0.4 |
| greedy, turns of 80 or 180 s at an antenna | 82% | 0.0, 0.0 |

Then three sweeps over the settings, of 256 slices each, with a standard error of 0.1 to 0.2 min:

| change | tail, min |
|---|---|
| three sweeps over the slots and not one | -1.6; -0.4 on to seven; -0.1 from four to eight |
| rate to the power 1 and not 0.4 | -1.6; +0.6 from 0.8 to 1.5 |
| improving the greedy matching | -0.9, though it adds only 1% to its worth |
| a topic of news for each satellite, and not for one in eight | -0.9 |
| news crosses as 1,200 MB and not 400 | -0.9; +0.3 from 800 to 1,800 |
| news fades in 400 s and not 150 | -0.5; +0.1 from 390 to 780 |
| slots of 130 s and not 120 | +0.9 |
| 14 neighbours and not 8 | -0.4; nothing more at 22 |
| a satellite that has heard through a crosslink waits for its pass | -0.2 in each of the three; kept |
| news from the ground counts for more, so links lead from passes | +0.3 |
| a bonus for crossing tracks; a discount on repeats besides the news | +0.3; +0.3 |
| smaller tolls on hops or air time; pieces of 190 MB | 0.0, 0.0; -0.2, for 4% more data |

## Why sparse fleets keep the greedy plan

On paper slots do about as well there. Mean waits, greedy and slots: 37.2 and 36.2 min on the small fleet; 93.7 and 93.1,
63.0 and 62.2, 51.7 and 50.8 with 48, 120 and 240 of Kestrel's satellites; 125.1 and 123.7 on Planet's, overloaded. That is
little for up to three times the contacts. And where peers are few, a fixed grid can miss a short encounter that is the only
one. So slots need ten others in reach of a satellite, which with Kestrel's hardware is about 300 satellites.
The swarm's fleets are all sparse; with slots forced on them, 400 seeds of 400 passed.

## Wrong guesses

- *Volume is what counts.* Slots carry an eighth less, and a whole tile crosses no sooner. They win even at twice the load.
- *A better packing would have both volume and use.* Belief propagation reached 88% and 69 TB in four hours, between the
  greedy plan's 82% and 74 TB and the slots' 97% and 64 TB, and more rounds changed nothing.
- *Passes hold jobs up.* Four times the antennas would take only 1.7 min off the mean wait on paper.
