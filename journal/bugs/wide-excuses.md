# Excuses that were wider than their causes, and what a second reading found

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

The check gained several excuses together with changing fleets and taken room. Each was held against the contract, with a record that should not pass. Four did pass.

| excuse | it accepted | it now asks for |
|---|---|---|
| Word of a job's end was lost | any faulty node from which contacts led to the store | a node that was out while it lay on a quickest way from the ground |
| Room was taken along a chain | any node that two events shared, faulty or not | that this very node explains the earlier event |
| A node was retired with pieces on it | any fault at the moment of the decision | a fault that had lasted an hour |
| A step was slow after a processor was slowed | every later job | a job that came before that version was known and in force |

The check's batches miss nothing: its 319 tests pass with one job to a batch and seven groups of links.

## Faults of the system

- **Surplus copies stayed for hours** (seeds 2001436415 and 2001436425, in which ground control is twenty times too slow). A controller ordered deletions only while it
  followed its plan. The first guess was that it waited for a planner. That gap was real, and is closed, but both seeds failed just as before. Their products were on the
  ground, and the confirmations were 700 to 1,200 s old when they were read, so none counted. The controller now frees copies in that state too. It still delivers
  nothing until it has caught up.
- **Two writes changed places** (seed 1101530046). A repair may overfill a store with data that lies there. Its write overtook that of an earlier plan in another shard, so
  the records showed that plan taking room which was gone. Such a repair now waits for the earlier write.
- **A site left a product to the object store before its delivery was logged** (seeds 10101045717995 and 100010788478), since a term ended in between. A deletion could do the same.
  Both now wait for the log.
- **A repeated message stored a piece again** after its job had ended. Repeats are now recognised, as those of calls are.
- **A forecast was in no backup, nor in the audit trail.** Putting it there showed that a change of expiry at another site could depose a leader that was writing a setting.

## Mended later

In one play of seed 1000306, five satellites of an overloaded fleet lost their disks, and pieces had one holder for four hours. For the holder that was looked at, every working
contact was over 80% full until ten minutes before the copies were made. Only taking link time from other data would have made them sooner, [as is now done](repairs-crowded-out-a-lone-piece.md).
