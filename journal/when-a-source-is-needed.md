# When a source is needed

**The problem.** Every decision about a job went by its own deadline. So an announced outage moved a source past its reader's deadline, in 7 of 8 simulated places, and a cell was given up while an order that read it had 27 hours left.

## The choice

The sequencer works out two times for each source, in `sequencer/needs.py`, and its controller uses them in place of its deadline. They are not stored, since a new leader has all the readers' entries.

| question | chosen | not chosen, and why |
|---|---|---|
| How far may a source move? | To the time at which its reader takes it, plus half of that reader's time to spare. | Never moving it, as in exchanges, leaves it on a node that is known to go away, even if its reader has a day. With all of the spare time, the reader's new plan would have to be as quick as its first. |
| Are the source and its readers moved in one commit? | No. Each reader is planned again afterwards. If it then finds no plan that is on time, that is logged as `input_set_back`. | One commit would be certain, but a cell can have hundreds of readers, and an exchange holds only a few jobs. |
| What if a reader comes while its source is being moved? | Until it is saved, it needs the source as planned, and the sequencer drops a request that was made on an older need. | Telling the shard alone is too slow, since the request may already be with a planner. |
| Does a source's deadline change? | No. It is late by its own terms, and is only kept going. Retakes of cloudy tiles still go by its own deadline. | A later `due_s` would change what its owner was told. |
| When does its data expire? | Six hours after its own deadline, as ever. A source that has no repair within the usual four hours starts over, with a later expiry that is saved with the new plan. | Pieces carry their expiry, and a reader may come after they are made. |
| How is a broken plan known at admission? | The controller states it. | The sequencer could infer it from refused repairs, but would not see a plan that turns out sound after all. |

## What was not foreseen

Keeping a source going showed that its reader was planned again every five minutes, on a guess, for as long as the source had no plan. A reader without captures now waits for word.

At first only the commands of a late plan had a later expiry. A source of two tiles then built on a capture that had expired, and was planned again every few minutes for days. That is why it starts over.

The first test of drains passed without the fix. Its drain had moved no job, so it now has a source that starts hours after the satellite has left.
