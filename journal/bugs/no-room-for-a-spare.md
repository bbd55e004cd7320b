# No neighbour had room for a spare

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** An overloaded fleet with passes of 40 Mbps lost about half of its satellites for four hours. Two outputs then had one holder for
3 h 7 min and 3 h 9 min, where the check allows three hours. Both got their second copies in the end.

**Found by.** The swarm, seed 13619319.

**Cause.** The holder knew, and had 40 to 200 pieces in want of a spare. It offered the piece that we followed on each crosslink that came up, and eight offers were
refused. A peer takes a spare only into the share of its store that no plan reserves. The passes went to booked pieces, and to spares that were ahead of it.
The check counts a contact as a chance if it had idle time, whether or not its peer had room.

**A first attempt** fixed only a part. Pieces that were known to be alone were offered in the order of the store, so those that had lost a holder waited behind those that had never had one.
They now go first. The rest is a lack of room: letting a spare into reserved storage would take an admitted job's room, which breaks promise 5.
Keeping some of the share free was tried too. Each row is one run of the seed, with the change in force from the first loss:

| change | times that an output was alone for over 1 h | 2 h | 3 h | longest |
|---|---|---|---|---|
| the new order | 41 | 8 | 2 | 3.24 h |
| and a quarter of the share only for pieces that are known to have lost a holder | 46 | 5 | 1 | 3.11 h |
| and half of it | 25 | 5 | 0 | 2.65 h |
| and half of it closed to detours | 40 | 9 | 0 | 2.95 h |

None of the last three was kept. The first two take room from the spares that are sent unasked, which are all there is while no site leads. The last is no better than chance.
A whole fix would have ground control reserve storage for a spare that has been refused.

**A second attempt,** at `4f04d450`, changed nothing. The seed now passes by chance, with a longest wait of 2.58 h, though spares are still refused for hours.
We looked into the stores that refused them. Most were 10 to 70% full, and often half of the share or more was pieces with four holders or more. So the share
is filled by surplus more than by need. But a satellite learns of a surplus only once ground control has been silent about a piece, and both delete only from the
holders that come last by name, which is what keeps crossing orders safe. A spare at a satellite with an early name therefore stays.

- Offering pieces in the order in which they came to want a spare, with those first whose other holder is only said to be lost, gave a longest wait of 2.92 h in one run.
- Lending the empty part of a store was not built. A relay gets no command, so it cannot know what is booked on it, and it may not drop a lent spare when the booked piece comes.

**Fix.** Ground control now reserves the room, and keeps new plans off the links: see [lone pieces](../lone-pieces.md).
