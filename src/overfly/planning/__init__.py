"""The planner, which turns one job into a timetable on the capacity that other jobs have left.

`planner.Planner` runs five stages:

1. `problem` states what is to be placed: the whole job, or what is left of a broken plan.
2. `candidates` finds the overflights that could capture each tile, and ranks satellites as the aggregator.
3. `routing` finds and reserves the earliest way for data across the contact graph. Stages 2 and 4 both use it.
4. `placement` tries the best candidates in full, keeps the best one, and adds backups.
5. `commit` turns the result into a plan, with its commands and reservations, for ground control to commit.
"""
