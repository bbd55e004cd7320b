# Pieces that a bad sector had hidden overfilled a store

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed.** A bad sector hid a satellite's pieces, others took their room, and the sector could then be read again. The satellite held more than its store.

**Found by.** The mender of [an earlier bug](bad-sector-kept-a-node-down.md), reading the code.

**Cause.** The salvage brought back all that it could read. Nothing could be dropped for it, since any piece may be a last copy.

**Fix.** A salvage takes only the pieces that fit. The others stay in `unreadable/`, where they were while they were hidden, and which is no part of the store: nothing
is planned, run or sent from there. Once a scrub finds room for them, the node restarts and takes them. So each is still logged as `kept`, right after a start.

To keep their room free instead was rejected. The node cannot know how much a sector hides without a second durable write for each output, and most such sectors never yield.

**Test.** `test_pieces_that_a_bad_sector_hid_fit_the_store_when_they_come_back`. It used to imitate the salvages on a simulated disk, and now runs the real ones.

**Cost.** A second restart, with its `damaged` failure. Until then the waiting pieces count as lost, as they did before the sector yielded, and their bytes still take room on the device.
The notes in `unreadable/` have one more field.
