# Exchanges: a second stage of planning

[Moves](moves.md) were sought before an urgent job's client was answered. On real processes that backfired: the two questions took so long
that the job started minutes late, and urgent jobs had a p95 of 63.5 min, against 64.3 for all. Now a job is admitted or repaired
unaided, and a better plan is sought afterwards, at the lowest priority. The same path improves the jobs whose commands are held back.

Latencies are in minutes. *Band* is the mean from the 88th to the 98th percentile. Each row is one run.

## Urgent jobs

Hours 10 to 15 of the reference day, on paper, with the satellites that churn has down avoided. There are 2,546 jobs, 117 of them urgent, and
their first plans take about 150 s of CPU.

| urgent latency costs | jobs moved | notice for the slots taken | urgent: p95, band | all: p95 | CPU, s |
|---|---|---|---|--:|--:|
| as before | none | | 51.2, 49.6 | 56.5 | |
| a flat 16 | none | | 50.7, 47.6 | 56.7 | |
| as before, and 16 in the exchange | any | none | 48.1, 45.0 | 57.5 | 21 |
| the same | 3 | none | 46.7, 43.7 | 56.9 | 19 |
| a flat 16 | any | 480 s | 47.0, 44.3 | 56.8 | 13 |
| a flat 16 | any | none | 44.7, 42.5 | 57.7 | 16 |
| a flat 16 | 3 | none | 44.5, 43.2 | 56.7 | 13 |

Three jobs are as good as any number, and cost the others less. Flat costs of 8 and 40 had bands of 44.4 and 42.9, which is within the noise, so
an urgent job simply has the highest cost that it had anyway.

- **No notice at all lost.** It gains about 2, but two fault tests failed with it. When word of a move came two minutes late, the satellite logged
  the moved job's captures as missed, and after a change of leader it took one in vain. Notice is now 240 s, down from 480. A command that is
  sent again arrives after 191 s at the median, so more of those now come too late. The job is then set back, and has 20 min for its repair.
- **A third of the exchanges were stuck,** because the repair search preferred to capture a moved job's tile again, and so gave up work at too short
  notice. A job that makes way now keeps its tiles. On the survey, 241 of 245 second questions then succeeded, against 186 of 232, though with up to three rounds in place of one.
- **Taking link time gains nothing within the bound.** With one job in seven made urgent, for three hours on paper, the urgent p95 was 42.9
  without, and 42.6 with the hops of steps that have not begun. With up to eight jobs moved it was 41.0, but that of all jobs went from 54.7 to 59.5.
- **Shorter routes for urgent jobs gain nothing.** We guessed that a high cost on latency makes hops too cheap, and plans fragile. With hops 1, 8
  and 24 times as dear, a simulation of the same hours with churn repaired 48, 45 and 44 of 264 urgent jobs, and 21 took over 50 min each time.

These variants were switches in a scratch copy, and were not kept.

In that simulation half of the exchanges' commits lost a conflict, so one that loses four times is sought once more from the start. The second
question starts from the aggregator that the first found. On paper that took it from 360 ms to 270.

**What is left is repairs.** Of the 23 slowest urgent jobs in the last of those runs, 13 had a plan of under 50 until a fault broke it, mostly after
20 min. Such a repair takes about as long as a new job, and an exchange seldom helps it: what it needs is booked for the next few minutes, inside the notice.
Most of the rest gain little even with every routine step out of their way.

On hours 10 to 14 of a fresh, more crowded map (seed 7) with its own churn, 111 urgent jobs had a p95 of 62.2 and all jobs 81.4. None was late, and the check
passed. So the aim of 50 is missed in the busy hours. No whole day was played.

## Jobs that wait

A plan whose commands have not left can be made again from nothing. Swapping two equal jobs gains nothing, so a *regrouping* lets up to three
small jobs go ahead of one large one, and is kept if their latencies fall in sum. These are the jobs of the day in daylight near its most crowded place (711), and near the next two (681),
on paper, on the fleet with flight limits.

| | first: mean; over 210; refused | second: mean; over 210; refused | CPU, s |
|---|---|---|--:|
| order of arrival | 126.5; 203; 92 | 116.4; 176; 62 | |
| **regrouping** | 116.3; 193; 96 | 109.8; 163; 64 | 45, 53 |
| only for jobs that are past half of their deadline | 120.3; 196; 94 | 111.1; 164; 63 | 40, 45 |
| the same past 40%, and places of 2° in place of 4° | | 109.9; 163; 62 | 46 |

That is a modest gain, far from what sorting all jobs before admission gave. The tail of a full queue is bound by the cameras, and a large job
cannot step back beyond its deadline. Most of the tries that failed had asked for that, and are now skipped. We had expected a large job's slots to
serve as many tiles of small jobs, but the last small job of a group often gains nothing.

With churn, the second set of jobs had ten failures by the end of its first day. The eight that we read had a fault and found no camera before dusk, and six of them had been in an exchange.
A moved job keeps a margin before its deadline, but none before the end of daylight. [The order of a crowded queue](the-order-of-a-crowded-queue.md) has what replaced regrouping, and mended that.

One of the eight showed a bug. The time of a job's first review was taken from its first plan, since a repair never changes when commands leave. A job
that an exchange had brought forward by hours went unrepaired until its old commands would have left. Each new plan now sets that time.

The *last look* comes 6 to 16 min before a job's commands leave. It plans the job around satellites that have been down for 20 min, which would otherwise be a
repair and a setback, and chooses a look with a limit on cloud again. What that saves in captures has not been measured.

## A bug between exchanges and shared exposures

A reservation holds its aim to within a kilometre. An urgent job that took the slot of a capture 100 m away seemed to be joining that exposure, so its holder
was never asked to move, and the exchange did not fit. The exact aims are now compared.

## The design as of 8 January 2027

Planning has a second stage, in which an admitted job gets a better plan by an *exchange* with a few others
(`ground/sequencer/exchanges.py`). Nobody waits for one, so it has the lowest priority. Its jobs follow their old plans until their
shards hold them all still. The new plans are then committed as one change, and saved in one write.

An **urgent job** is admitted, or repaired, with the plan that it can get unaided. If that is slow, it then *moves* up to three routine
jobs (`planning/moves.py`). Only an urgent job that would otherwise be refused moves others before it is answered.

1. A worker plans it as if the steps of routine jobs with slack were not there, and names the jobs that are most in its way.
2. The sequencer asks again with those jobs' progress. The worker plans their displaced steps again, and the urgent job around any
   that cannot make way. Unless the urgent job is very slow, a worker first tries several choices among those jobs, and only the one
   that is best worth its cost to them is made (`planning/bargains.py`).

A **waiting job**, whose commands are still held back, can be planned again from nothing (`planning/waiting.py`). Over a crowded place a large job
first books late overflights, and so leaves the early ones to small jobs and repairs (`planning/candidates/queue.py`). It is called forward to
whatever is still free an hour ahead. The last half hour before dusk is for repairs alone. Shortly before its commands leave, a job is planned around satellites
that are down, and a look with a limit on cloud is chosen again by the newest forecast.

A **patient job**, which is routine and has a deadline of eight hours or more, starts later where cameras are in demand
(`planning/patience.py`). So a batch spreads over the hours that it has, and leaves room for others.

A moved job is still delivered 20 minutes before its deadline, and its client sees the new expected time. An exchange is no setback: each
job logs `replanned` with the cause `moved` and blames nobody. A satellite hears four minutes before a moved job's work changes, which
is time to send a lost command again. The job also keeps its old link time and storage, so a satellite that never hears
disturbs no other job.

In a long surge, routine jobs would fill the cameras right up to their deadlines, and none could make way. So where an urgent job
has had to queue for cameras, routine jobs are admitted only with a wider margin (`planning/headroom.py`).
