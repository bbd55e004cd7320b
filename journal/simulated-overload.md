# A simulation that can show overload

## The problem

A simulated leader took no time, and simulated planners got quicker whenever a backlog built up. So no seed could show what overload does, and every such bug took a real day to find.

## The design

With `simulate --speed`, each piece of ground control's work is charged by its kind (`simulation/costs.py`), and the loop that does it is busy for that long. Reports then queue in the same `Inbox` as on a real host,
a [stand-in](lag-is-no-failure.md) speaks for a busy station, and late timers log an `overrun`. There is no governor, as in a cluster.

Charging the time that the work really took was rejected, since a seed would then give a different record on every host.

## The figures

Only the totals are fitted. How the sequencer's total is divided among its kinds of message is a guess.

| for each job | count, in 260 simulated Kestrel jobs with churn | charged, ms | measured, ms |
|---|---|--:|---|
| the sequencer | 28 messages, 39 reports, and 39 messages from shards | 30 | [31](shards-in-processes.md), on real processes |
| the shards | 331 messages and timers | 53 | [52](shards-in-processes.md), likewise |
| the planners | 1.6 plans, with 12.2 captures in all | 150 | [138 to 169](cheaper-repairs.md), in a replay |

The model has not been held against a real run that was overloaded. A crowded place costs it no more planning than any other, and satellites, the API and etcd are free.

## What failed

The first version let a stand-in look whenever a charge began. A busy site then sent 700,000 heartbeats in one trial and never recovered. That was a fault of the model, since the real thread looks once a beat.
