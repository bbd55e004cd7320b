# Rehearsals, and the size of a part

## The problem

An order's dry run planned each part as if it were the only one. An urgent flood of 56 parts on the tutorial's fleet was quoted at 17 minutes, and took 176.
Two things were missing. The parts compete for the same cameras, processors and stores. And the desk does not get them all admitted at once: it tries in rounds,
and most of an analyst's parts wait for the fair share, for storage, or until they can meet their deadline.

## The options

| design | why not, or what it costs |
|---|---|
| Scale the lone quote by the number of parts | It knows nothing of orbits, dusk or limits. Not built. |
| One request that plans all parts in a worker | It would keep a worker for 10 to 40 s, and could not ask for the fair share, which only the leader knows. Not built. |
| The desk sends the earlier plans with each part | The leader would add up all their usage for every part, on its loop. Not built. |
| **The desk plays its own rounds, and the leader remembers the plans** | Built. Each part is one dry run, at the lowest priority. |

`desk/rounds.py` has the rules of a round, which the submitter and the rehearsal share. A part that is refused is tried again with `ahead_s`, as if that much time had passed.
The worker then supposes the earlier parts in its replica, and leaves out the jobs that will have ended. A supposed slot may meanwhile have gone to a real job.
That does the replica no harm, since the ledger enters and removes a slot by the same exclusive or.

## Results

The last arrival, in minutes from the order, in simulation and without faults. Each figure is from one run.

| fleet | order | parts | quoted | real |
|---|---|---|---|---|
| tutorial | urgent flood, by an analyst | 56 | 157 | 159 |
| tutorial | the same, routine, by an operator | 56 | 174 | 188 |
| tutorial | in daylight, over two days | 117 | 1,951 | 1,825 |
| tutorial, with 56 other jobs at the place | urgent flood | 56 | 403 | 392 |
| the same | routine | 12 | 240 | 198 |
| Kestrel | urgent flood | 56 | 159 | 140 |
| Kestrel | routine | 182 | 329 | 326 |
| Kestrel with flight limits | routine | 56 | 210 | 212 |

On real processes at speed 60, on three busy cores, the flood was quoted at 153 and took 189, and an order of 85 parts of tiles was quoted at 297 and took 268.
The flood's dry run took 13 s. Another analyst's submissions took a median of 0.17 s meanwhile and at most 0.34 s, against 0.07 s and 0.13 s before it.
Supposing the earlier parts is 13% of a rehearsal's processor time on Kestrel, and planning is 72%.

## Wrong guesses

- **A first plan is not the arrival.** The first fourteen cases agreed well, but none had a deadline of several hours and small tiles. There a whole part steps back for the order's own
  smaller edge parts, and is called forward later. Quotes were 179, 205 and 174 minutes for real arrivals at 31, 47 and 33. A rehearsal now does not step back, and gives 31, 45 and 31.
- I took a miss on a crowded fleet for an error in when storage is freed. A job planned `ahead_s` early agreed with one planned at that time, within the changes of the other jobs' plans.
- I first stopped when the first round fitted nothing. On a busy fleet that refused orders which then arrived in three hours. A rehearsal now waits if the refusal says for how long.
  It does not wait for the fair share then, since the likely cause is an earlier order whose waiting parts it cannot see.

What remains is chance. A small fleet's overflights come in bunches, so an order placed a few minutes later can catch or miss one: four parts on 15 satellites were quoted at 69 and took 48.

## The size of a part

A grid spends at most 67 million pixels between its tiles, and made its pixels coarser beyond that. Admission now refuses such a job, and orders are cut until no part is one.

At 10 m a tile of the tutorial's fleet is 254 GB, for a store of 128. Such a tile is halved by outlines, up to four times. The bound keeps the search for the finest resolution short, and keeps
an order of a few tiles from becoming weeks of the fleet's work. At first every tile over 27 GB was cut, which made two products of a harbour that one satellite can hold.
Now a tile is cut only if it does not fit, and then down to 27 GB, which meets the usual deadline.
