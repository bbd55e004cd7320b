# The order of the planner's tries, and typed refusals

**The problem.** `Planner` had ten fallbacks, each in a method that called the next, and some of them called the outermost again.
No place said what was tried, or when. A refusal was a sentence from the start, so later code compared sentences, replaced a part of one,
or kept a second field, `lack`, beside it. The API knew a refusal from another conflict by its first word.

## The order

The ten turned out to be four different things, and each now has a module that opens with its order.

| module | what it does when there is no plan, or a poor one |
|---|---|
| `planner.py` | changes the terms: an urgent job's weights, no margins, the spare storage |
| `fitting.py` | allows for what only a whole plan shows: full uplinks, slow commands, batteries |
| `repairs.py` | keeps less of the old plan: not the product, and then nothing that has yet to begin |
| `search.py` | looks further: clear looks, the quick tier, the thorough tiers |

One flat list of all ten was considered, and not built. A full uplink repeats both the search and the choice of what a repair keeps, so a flat
list would have changed plans. Mending a plan that has lost a conflict would be a first try in `planner.py`, and a search from the head of the queue,
or one wider search before a refusal, a step in `search.py`.

`PlanRequest` had eight fields that were each added for one case. They were three ideas: the plan's `aim`, the two questions about `moves`, and what
is only assumed of the batteries, which belongs to `FlightState`. One, `is_eager`, was the planner's note to itself and never part of a request.
A move had been recognised by its notice not being 0. So with `moves.notice_s = 0`, a job that made way could give up its margins or its product as
a repair may. It no longer can. `RequestPlan` lacked the idea of `Terms`: one reason for a plan, and a list of terms on which to seek it.

## Refusals

| option | verdict |
|---|---|
| A code beside each sentence | The two can disagree, as `lack` and `reason` could. |
| A type for each cause, with causes inside causes | Code would have to unwrap a refusal to learn what ran out. |
| **One cause, and a list of circumstances** | Chosen. Causes without figures are one enumeration. |

It costs lines, since a cause's figures are now declared as well as worded.

## What was measured

Before and after, 32 seeds of the swarm logged the same bytes. So did the answers to 480 random jobs on eight small fleets, of which 281 were refusals,
down to their words and suggested deadlines.

The first two hours of the reference day on paper, 503 jobs, gave the same latencies. Three runs each, in turn, on a busy host:

| | before | after |
|---|--:|--:|
| CPU, s | 44.0, 48.5, 47.8 | 44.8, 45.5, 45.9 |
| median plan, ms | 37.9, 42.5, 39.9 | 39.1, 38.7, 40.8 |

## What was left alone

**Stations as one node.** Without `[ground]`, the route search counts all stations as one node, and a plan ends at the first of them. That is a second path,
which `Stations.lanes` selects. Treating an unlimited line as a very fast one changes the plans, since each must then reach two sites, and it makes them dearer.
In one run of the same two hours with lines of 100,000 Mbit/s, the median plan took 52.7 ms, and p95 of the wait went from 42.5 to 42.9 minutes.

**Dead code.** A search for unused names in `planning`, `resources` and `contacts` found none. Their own tests and nine seeds run 97% of the statements outside
the kernels, and the rest is for rare cases or for warming up. The one switch that is off, `admission.starts_s`, is used by the benchmark of overload.
