"""The planner, which turns one job into a timetable on the capacity that other jobs have left.

`planner.Planner` runs five stages:

1. `problem` lists the steps to schedule: the whole job, or the unfinished part of a broken plan.
2. `candidates` finds the overflights that could capture each tile, and ranks satellites as the aggregator.
3. `routing` finds and reserves the earliest route for data across the contact graph. Stages 2 and 4 both use it.
4. `placement` schedules the job around each of the best aggregators, keeps the best result, and adds backups.
5. `commit` turns the result into a plan, with its commands and reservations, for ground control to commit.
"""
