"""The planner, which turns one job into a timetable on the capacity that other jobs have left.

One search serves first plans and repairs. It chooses the overflights, the satellites that process each tile and the
aggregator together, by one objective: the cost of the job's latency, plus that of the resources it takes.

- `planner` has the order in which a request is tried. A try runs through `fitting`, `repairs` and `search`.
- `problem` says what is to be scheduled, which is the whole job or the rest of a broken plan, and what things cost.
- `candidates` lists the options for each tile, estimates when each could reach every satellite, and ranks aggregators.
- `placement` schedules the job in full for the best of those, keeps the best schedule, and adds backups.
- `routing` finds and reserves routes across the contact graph, for the estimates and for the schedules alike.
- `assembly` turns the schedule into a plan, with its commands and reservations, for ground control to commit.
- `uplink` chooses when those commands leave the ground, which for a job of tomorrow is not until tomorrow.
- `headroom` says what a plan must leave unused, and `diagnosis` finds the cause of a refusal.
- `offers` finds the earliest deadline with which a refused job would be admitted.
- `slow_steps` says how long a repair books a job's steps after a battery has cut one short.

A new limit has one place in the schedule and one in the estimates. The time to turn, for example, is in `Draft.capture`
and in `candidates/turning.py`. Batteries are only in the schedule, in `Draft`, since they seldom decide a choice.
"""
