# Rebuilding the planner and ground control on seven concepts

**The problem.** The packages were well layered, but the changes that come next were not local. By a count of the files that
each would touch, slew needed 9, a battery about 10, and sizes for each output 15. The ledger did not know whose booking was
whose, so repair recognised its own rows by node and time. `Office` had 15 fields and was used 117 times. About 130 tuning
constants lay in the modules that used them. And the names were our own (porter, desk, strand, toll), so a reader from the
field needed a glossary of 96 lines.

## One step, proved by the event log

A simulated run logs the same bytes in every process, so the log can prove that a change did nothing. That made one large
step safer than many small ones with tests in between: the tests check the promises, but the log checks every decision.

The step is from `7708da8` to `3c4c150`. The three slices are the reference day's 803 jobs from 12:00 to 13:30, played to their
end with `overfly simulate`.

| faults | events | before and after |
|---|---|---|
| none | 121,406 | the same, byte for byte |
| the 94 of the reference churn in those hours | 143,109 | the same, byte for byte |
| 165 of eight kinds | 178,096 | the same, byte for byte |

The price was that the order of timers, the sizes of messages and the order of floating-point sums all had to be kept. Reworded
messages and renamed fields came in later commits. The log proves nothing about `runtime/`, which the tests on real processes cover.

## The choices

| concept | chosen | considered, and why not |
|---|---|---|
| Resource | a table of kinds in `resources/catalog.py`. Each has a stable id, and a number that means something only in one process | Objects with methods cannot be used in the compiled kernels, where most of the planner's time goes. |
| Reservation | a row with its step and purpose, packed for each job together with the ids that it uses | Storing numbers is smaller, but one more satellite in the fleet file would then change the meaning of every stored plan. |
| Artifact | one type that knows an output's size, pieces and readers | |
| Capabilities | one record for each node, stations included | Step durations are still the same for the whole fleet, since the fleet file cannot yet say otherwise. |
| Plan change | a list of plans that is checked, reserved and written as one, and conflicts if any of its jobs has moved on | A lock for each job would make a planner worker's speed matter to the leader. |
| Job controller | a state machine without input or output, and a runner that carries out its actions | One coroutine for each job, as before, is shorter. But its state was where it happened to wait, so only a whole fleet could test it. |
| Policy | one frozen type, which the fleet file's `[policy]` table can set | |

Two parts of the design were left out, because nothing would use them yet: set-up time between two uses of an exclusive
resource, and a stock that refills. They come with slew and power. Likewise the committer and the records take changes of
several jobs, and are tested with them, but the planner still proposes one plan at a time. Second copies still have five
makers, since giving them one changes behaviour.

## What went wrong

- The runner first handed ready-made coroutines to the leader's term. That gave "coroutine already executing" errors when the
  garbage collector closed them. The term now takes a function, and makes the coroutine itself.
- Renaming by pattern was quick and unsafe. *Order* and *roll* are also plain English, and the contract's own names must stay.
  The type checker found the broken code, but only reading found the broken sentences.
- We expected the new structure to be smaller at once. It was 750 lines of code larger, mostly in named events and actions and
  in the policy.

## The one later change of behaviour

A repair used to recognise the reservations that it keeps by node and time. Since reservations now have a purpose and a step, it
asks for those instead, which drops the few rows that only happened to coincide. That changes plans, so it came in a commit
of its own. These are p95 latencies in minutes of the whole reference day with churn, simulated with different seeds. Every run
passed `overfly check`.

| code | runs | mean |
|---|---|---|
| `1170729` | 67.4, 67.4, 68.0 | 67.6 |
| rebuilt, by node and time | 67.5, 67.4, 67.9, 67.5, 67.8 | 67.6 |
| rebuilt, by purpose and step | 67.6, 68.2, 67.9, 66.8, 67.6, 67.8 | 67.7 |

After three seeds the new rule looked 0.3 minutes worse. Three more showed that this was noise.

## Finishing the concepts, for moves

Before one job could move another, the controller's table came to name events, `Plan.is_repaired` took the place of comparing
revisions with 1, the ledger learned whose step holds a camera or processor, and the writer left `FleetState`. The proof was 90
minutes of the reference day with churn. The flag adds one byte to each command, which changes its airtime, so the logs were compared
with those of `8c9164f` with an unused flag in its commands. They were equal byte for byte.

## Reading it cold

A reader who had not seen the code was given the tree and `docs/architecture.md`, and said rightly where a job is admitted, what
makes it be planned again, and who makes a second copy. The same reader then drew 20 docstrings at random, and understood only 13
with just the signature in view. That was after we had reworded them all once. The coined words were gone, but pronouns with nothing
to refer to and dropped nouns were not. We went through every docstring again for just those faults. Another new reader, with a new
draw, understood 18 of 20.

## Size

These are lines of code in `src/`, without docstrings, comments and blank lines. We aimed for no growth, and missed by 2.4%.

| commit | | lines |
|---|---|---|
| `1170729` | the first version | 23,512 |
| `7708da8` | with checked disks, backups, limits and quotas | 27,160 |
| `3c4c150` | rebuilt | 27,906 |
| `228fa99` | with merged product stores and shared options; also with later fixes, such as `ground/jobs/overbooking.py` | 27,814 |

We had hoped that one way to call between processes and one way to check input would each save hundreds of lines. Typed messages
cost what the old schemes had, and so did the declarations of the input formats.

## Adding a resource

Suppose that each satellite has a recorder which a capture keeps busy for some time afterwards.

1. **Say which nodes have one.** Add `record_s: NonNegative = 0` to `Hardware` in `model/fleet.py`, which makes it a key of
   the fleet file. Add the same field to `Capabilities`, and pass it on in `Fleet.capabilities`.
2. **Name the kind.** In `resources/kinds.py`, add `Kind("recorder", True, lambda node: node.record_s > 0)` among the
   exclusive kinds of `KINDS`, and `RECORDER` at the same place in the line below. Such a satellite now has the resource
   `a-017/recorder/0`, and the ledger has a timeline for it. A level would have `False`, and come after the exclusive kinds.
3. **Name the purpose.** Add `"record"` to `PURPOSES` in `resources/timelines.py`, and `RECORD` to the line below.
4. **Reserve it.** In `Draft.capture` (`planning/placement/draft.py`), call `try_reserve` for the recorder after the camera
   has been placed, and undo to a mark if it does not fit. Trials, the commit, the replicas, a change of leader and the job's
   end all handle the new reservation without any change.
5. **Say what a repair keeps.** `ResidualPlan._is_still_needed` (`planning/problem/residual.py`) decides that for each purpose.
6. **Let the estimates see it**, if it is often what runs out: `find_on_board` in `planning/candidates/opportunities.py`.
   Give it a shortage in `planning/tier.py`, an `Obstacle` with its sentence in `model/refusals.py`, and a row that joins them in
   `planning/diagnosis.py`, so that a refusal can name it.
7. **Enforce it and check it.** The satellite must keep the limit for work that has lost its slot, and `audit/` gets a rule of
   its own, with a broken record in `tests/audit` that shows it bite.
