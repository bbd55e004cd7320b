# The usual alternatives

Does Overfly's machinery earn its keep? `benchmarks/alternatives/` plays the two usual designs on the same fleet,
standing contact plan, guard times, control share, pieces and jobs, without faults. They are models on paper.
Overfly's row is from the record of `overfly simulate`, with second copies and real control traffic.

    python -m benchmarks.alternatives RECORD --plot docs/images/alternatives.svg

![Share of jobs delivered against the wait](../docs/images/alternatives.svg)

| workload | design | p50 / p95 / p99, min | within 3 h | moved |
|---|---|---|---|---|
| reference day | Overfly | 35.2 / 59.3 / 77.0 | 99.9% | 86 TB |
| | contact graph routing, with Overfly's placement | 37.5 / 79.7 / 104.7 | 99.9% | 73 TB |
| | contact graph routing | 46.3 / 122.1 / 151.2 | 99.9% | 57 TB |
| | raw down, refusing late jobs | 180.0 / inf / inf | 71.0% | 328 TB |
| | raw down, taking every job | 540 / 1,182 / 1,207 | 25.1% | 440 TB |
| 18,000 jobs, older contact plan | contact graph routing | 76.9 / 190.5 / inf | 94.1% | 132 TB |
| | raw down, refusing late jobs | inf / inf / inf | 43.6% | 327 TB |

The plot and the reference day's rows are of `1170729`. The other figures on this page are of an earlier contact plan.
Waits over 24 hours count as infinite. Raw down taking every job was not played on the double day: the queue would
only stand at that limit. Its refusing curve jumps at 180 min for the same reason: the queue stands at the deadline.

**Placement wins more than routing does.** This page first compared Overfly only with contact graph routing under a simple
placement, which credited booked routes with all 63 minutes between their p95s. That was wrong. With Overfly's placement the
same routing has a p95 of 79.7 min, so placement gives 42.4 minutes and booking 20.4. At the median they give 8.8 and 2.3.
Booking here covers processors as well as links, and Overfly also pays for second copies, which the model is spared.

**Where they win.** Contact graph routing moves two thirds as much as Overfly, or 85% with Overfly's placement. And raw down is quick on a quiet
fleet: with a quarter of the jobs of hours 13 to 15 it has 31.3 / 38.9 / 42.3 min, while Overfly's p95 is 45.5 for jobs
that are alone (`planner.md`; other jobs, so only a rough match). It fails on volume. A day captures 175 TB; the
standing plan's passes carry 87 TB, and 31 antennas that never rested would carry 134.

## How each is modelled

Both get orders by the quickest way up, a booked camera, and any station as the destination. Both are spared second
copies, custody signals, the copy between ground sites, and the time that planning takes.

**Raw down** books everything, first come, first served. A capture goes to the look from which 1,000 MB would be down
first. Each piece takes the earliest route on the link time that is left, crosslinks included, and may fill any gap. It
follows the last piece without a search if that costs under 2%. Processing is instant, and storage has no limit.

**Contact graph routing** is simulated event by event, after ION's `libcgr.c` and CCSDS 734.3 (SABR).
- Every holder routes afresh, for the earliest arrival. It counts its own queue on the first contact. On later contacts
  it counts only the volume that it has routed there itself. It does not hand a bundle straight back.
- A bundle that finds its next contact full or closed is routed again from where it is.
- It does better than ION in three ways: a search for every bundle where ION picks from a list of earlier routes, the
  bundle's size counted within that search, and a toll per hop where ION only breaks ties by hops. It does worse in
  two: links have one priority, and pieces are not cut further to fill a contact's end.
- Storage is finite. A relay that is 70% full refuses, and the sender tries another way.
- ION places no work, so the ground does, knowing cameras and processors but not links. A tile goes where it would be
  finished first, with a charge for each further satellite in the job. Joins run on the holder of most of the data.
  Processors take urgent jobs first, then the oldest.

**With Overfly's placement** (`--only cgr-planned`), Overfly's planner plans each job as it is submitted, on a ledger of the
earlier plans. The satellite of each step and the time of each capture are kept, and all else is as above. The planner
refuses 7 jobs, which count as not delivered. It chooses with the links' bookings in view, so this placement is not one that
a ground system without a ledger could make.

## Tuning them

Each got the best settings that were found, on the reference day itself. Contact graph routing, hours 13 to 15:

| placement | toll per hop | p50 / p95, min | TB |
|---|---|---|---|
| each tile where it is finished first | 60 s | 124.7 / 204.3 | 31.6 |
| 1,200 s charged for a new satellite | none, nearest to ION | 61.8 / 180.0 | 23.5 |
| the same | 60 s | 55.9 / 147.7 | 15.5 |
| the same | 180 s | 55.3 / 122.5 | 10.2 |
| 2,400 s, also for those that a short look will need | 180 s | 50.3 / 125.7 | 9.6 |
| the same | 400 s | 51.9 / 125.0 | 7.8 |
| the same | 800 s | 54.0 / 124.4 | 6.9 |
| 4,800 s | 180 s | 49.2 / 120.5 | 8.7 |

The first table uses 4,800 s and 400 s. With a twentieth of the jobs the toll hardly matters (p95 102 to 106 min), so
what it cures is senders crowding the same contacts. The 100 minutes that remain are not congestion, and much of them is placement.

With Overfly's placement, on the whole day, a toll of 60, 180 or 400 s gives a p95 of 81.0, 79.7 or 83.9 min, and moves 94, 73 or
64 TB. It uses 180.

Raw down, at a quarter of the load: a toll of 15, 60 or 180 s gives a p95 of 36.3, 38.9 or 40.8 min. Under full load
(hours 13 to 14.5) 60, 180 or 400 s gives 187, 189 or 191. It uses 60.

A wrong guess: the jobs that contact graph routing loses on the double day looked like full stores, but booking storage
for captures changed 348 to 346. They find no free camera by their deadline. Giving back what such a job
had booked leaves 239.
