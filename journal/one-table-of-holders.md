# One table of holders, and blame that follows from breaks

**The problem.** Six places decided who holds a piece, each by its own walk through the reports. They disagreed: `Copies` left out a silent station
that takes commands, while revival and retakes counted it. `Losses` kept its own copy of every report.

Blame depended on the order of questions. `JobEstimate` blamed a node whenever it was asked about an output that the node had lost. So a slip
could name the holder of a backup only because the check for backups had come first. One test relied on that.

## What was built

| module | its one job |
|---|---|
| `estimation/holders.py` | who has said that it holds what, and whose word counts |
| `estimation/timetable.py` | walks through a plan, and lists its *breaks* as five types |
| `estimation/blame.py` | a pure function from breaks to nodes |
| `estimation/job_estimate.py` | answers questions. A lost second copy is blamed by asking for the `losers` of that output |
| `jobs/reviews.py`, `replanning.py`, `plan_requests.py` | when a job is reviewed; what to ask of the planner; what to tell it |
| `jobs/controller.py`, `entries.py`, `announcements.py` | the state machine; what it writes; what it makes known |
| `jobs/failures.py` | why a job fails, as types, and the one place that puts those into words |

**Not chosen:** an index by piece that is kept up to date, as Dask's is. Whether a holder counts changes with the failure detector and with time, and not with reports.
So each change of a node would have had to reach every job's index.

**Measured.** Of twelve simulations from different families, eleven logged the same bytes with the table as without. The split of the controller and the replanner changed none.

**A wrong guess.** Building a basis for the planner marked its attempts as dropped, which was another question with a side effect. Marking them as dropped when they are
replaced changed three of the twelve logs, since incidents take a dropped attempt for one that a satellite has reported. They have a set of their own now.

**Cost.** The code is no shorter. The table and the breaks added 181 lines, and the split 293, mostly imports, types and docstrings.
