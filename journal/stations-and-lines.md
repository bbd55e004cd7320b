# Stations that run steps, and the lines between them

**The problem.** A plan that [finishes on the ground](finishing-on-the-ground.md) needs stations that run steps under the same promises
as satellites, and lines that keep both to their rate and to a timetable. Stations took no commands, knew only products, and sent each
piece that came down to two sites at once, over a network without limits.

## A station is a worker

The satellite's core was split into `Worker` and what only a satellite does, and a station of a fleet with `[ground]` inherits `Worker`.
Attempts, restarts, custody, telemetry and repairs therefore needed no second version. Other fleets build the old classes, and 19 swarm
seeds logged the same events before and after. The first 140 seeds with ground processors found one bug: a repeated message stored a piece
twice, and so seemed to exceed the line's rate. The next run, of 420, found none.

Plans do not say which processor a step has. A station deals its steps out again whenever a command comes, because a first fit in the
order of booking can leave no processor free for a slot that the plan was right to book.

On real processes, steps run in processes that are forked before the site starts, since the main process may be ground control. That
process still syncs each piece to its disk, and reads each step's inputs. How much that delays the leader was not measured.

## The line is part of the core

A shaper in each driver would have been two shapers, and the real one must be distributed anyway, since the limit holds at both ends. A
queue at the sender and another at the receiver keeps both rates, but then bytes arrive long after their sender has died or freed them. So
the two ends agree on turns, and the bytes move last. Neither of the other two was built.

## What has no slot

These runs are 90 minutes of the reference day's jobs from 12:00 (803 jobs) on `kestrel-ground.toml`, with churn and six faults of stations:
a reboot, a pause, an erased site, an isolated leader, an erased plain station and a blackout. Each is one seed. In all of them every job was
delivered on time, and the check held for all but the third, which was not checked. *Overdue* is the longest that any job was delivered after the time in its last plan.

| | p95, min | p99 | overdue, s | `plan_broken` |
|---|---|---|---|---|
| **With an earlier planner** | | | | |
| idle time goes to whoever asks, and a product that has landed gets no repair | 57.6 | 70.8 | 1,086 | 536 |
| live jobs go before copies of products, and the line is held for a moment after every reserved turn | 66.6 | 83.8 | 3,608 | 576 |
| **With the planner of "Report a step that lacks its input at once..."** | | | | |
| as in the first row | 61.0 | 80.2 | 1,083 | 571 |
| the line is held only after a slot that ran over, and a product is repaired whenever it lacks a way to a site | 66.3 | 84.5 | 494 | over 1,250 |
| the same, but it is repaired only once it has landed (kept) | 61.7 | 78.2 | 616 | 658 |

The first row had two faults. Idle turns slipped in between the pieces of one slot until the slot was lost, and a product of 39 MB waited
over ten minutes behind a site's copies of old products.

The first guess at a cure was wrong. A line that carries 78% of its rate is fully booked, as the rest is the guards between slots. Holding
it after every turn therefore left no idle time at all, and products waited for an hour. That is in the commit "Let nothing slip in between
a slot's pieces on a line...". Idle time now takes the guards, but never twice running, and a product that has lost its slots gets a repair.

The second guess was wrong too. Each site is in about two of five plans, so repairing all of those as soon as it fell silent doubled the
repairs, although the site was back long before most of them needed it. That is in "Book the lines again for a product...".

What was kept is no quicker at p95 than the first version. It stays because a slot is now kept under any idle load, and because
a product no longer depends on idle time that a busy line does not have.

## Left open

- An erased site gets its products back only in the time that everything else leaves. Here that took over 100 minutes, for a site that
  was erased after 70. Nothing reserves line time for it.
- A site that passes a download on to a client is not limited. In idle time that would often outlast the client's patience, and
  the contract has no redirect.
- The check fits each line's pieces between the times at which they were held and stored. A copied product is one `stored` event, so such
  copies go one at a time on each line, which also suits a check that sums the events of a sliding window.
