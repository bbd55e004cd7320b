# Variation

## The problem

Overfly had only ever run in a world that keeps exactly to its fleet file. Before plans can bend, there must be a world that
varies, a check that holds a record to it, and promises that stand in it however slow the jobs become. This is that first part.
Its figures are from before plans bent: [learning](learning.md) has the later ones.

## Decisions

**The factors stay behind the ports.** A satellite's core used to work out a step's time and size from its own task. Now it hands
the step to the `Computer` port, and is told when the step has had its booked time, and when it has ended and with what size.
Both drivers use one `OnBoardComputer` and one `Pacer`, so they cannot disagree. A port that returned the real duration at the
start would have been a smaller change, but any later rule in the core could then have used it. `lint-imports` keeps
`model/variation.py` from the cores and the planner.

**An output keeps its planned number of pieces**, and they share its real size. Transfers, reports and repairs all name pieces by
number. With a count that followed the size, every plan would be wrong about which pieces exist until telemetry had come. The price
is that a piece can be larger than `piece_mb`. That matters only when an output is several times its booked size.

**A piece says whether its output is oversize.** Otherwise a relay could not tell a large output from a crowded link. The flag is
left out when it is false, so an exact world sends and stores the same bytes as before.

**The node that notices names the cause**, in a `slow_step`, `slow_contact` or `large_output` event. The other way was for the check
to treat every node with a bad factor as faulty, and to accept the leader's `plan_broken`. But with `link_rate` below 1 every contact is
such a fault, so any event would excuse any job. The check now works out whether the named step, output or contact was worse than its
figure, and whether the job had something at that node just then. In a run with no other fault, every job that is set back at all must
have such an event. That rule is how we know that the three events cover what happens.

A step is slow if it takes longer than was booked, whether from its own factor or from larger inputs. The satellite logs that when the
booked time is up, and not at the step's end, which may come after the deadline.

**Stores needed no new rule.** A step's output was already stored only if there was room, and eviction already spared whatever has had two
holders. Both now use the real size.

## Figures

The half hour from 13:00 of the reference day, simulated from an empty fleet under its churn: 288 jobs, one seed. The varied world has
`step_time` 0.9 to 1.3, `output_size` 0.8 to 1.2 and `link_rate` 0.8 to 1. Both records pass the check.

| | p50, min | p95, min | p99, min | new plans | failed | late | CPU of the simulation, s |
|---|---|---|---|---|---|---|---|
| exact | 34.7 | 55.4 | 83.1 | 108 | 0 | 0 | 48 |
| varied | 50.7 | 101.1 | 157.1 | 1,936 | 0 | 0 | 410 |

    python -m benchmarks main_job --simulate --from-hour 13 --hours 0.5 --lead-in-hours 0 --workload DAY --faults FAULTS

The varied run logged 3,562 `slow_step` and 14,644 `slow_contact` events, so these are kept out of the operator's log. On slightly earlier
code the same slice gave a p95 of 112 min, and one job was given up after 14 repairs that ran a step again.

An exact world is unchanged. The quarter of an hour from 13:00 of the reference day, under its churn, gave the same events, history and
contacts, byte for byte, before and after this change: 138 jobs and 27,929 events.

## What the swarm found

Of about 950 varied seeds, over half of them without any other fault, two failed.

- Seed 11000002 showed a mistake in the check. A relay passed on a piece of a job that had been cancelled, and the event that named the job
  was taken for a setback.
- Seed 11000114, a slow and overloaded fleet, broke the swarm's bound on surplus copies, though no promise. Ground control took
  every late step for a possible loss and blamed its nodes. A satellite will not delete a surplus copy while one of the keepers has been
  blamed since its report, and under variation one nearly always had. The cure was to [tell lateness from loss](lateness.md).

Calm varied seeds are not held to having no failure events, since variation causes some by itself.
