# The pool asks before it books

**The problem.** The pool admitted cells first, and learned only from the merging job's answer whether their order could use them. It never learned what the order would have got without them.

## The choice

An order that would share takes up to three dry runs.

1. Its own captures, in its owner's name. The owner's quota is lowered for this by what the cells capture beyond that. One answer so gives both the limits and the arrival to beat.
2. The first of its new cells, if it has any. That stands for the others.
3. The merging job, once the cells are admitted. This one makes the bound exact, and only it can still cost cells that are cancelled.

| question | chosen | not chosen, and why |
|---|---|---|
| How is the bound kept? | By dry runs. | Shorter deadlines for the cells would need no dry run, but admission keeps a margin before a deadline, and some cells would be admitted before another is refused. The times of overflights alone miss the cameras' queue. |
| How long is a new cell held? | 30 minutes, which leaves 15 for merging. | With all 45, a part on an idle fleet would miss the bound by just its merging. |
| What if a dry run gets no answer? | The order has its own captures. | To share unasked is the bug. |
| What if own captures are refused for the load? | The order shares, with no bound but its deadline. | That is the case for which the pool is there. |
| Do cells count towards the fair share of storage? | No, only towards the quota. | The fleet stores a cell once. Counted for each reader, it would shrink everybody's share. |
| How does an order's dry run know of the hold? | Any desk looks for a crowd in the books, by the boxes of the parts. | Only the clerk has a pool. Adding the hold everywhere would make every lone order's answer 45 minutes too late. |

## The wrong guess

The first new cell was at first held against the whole bound. In the first scenario it passed by 54 seconds, the merging job missed by 71, and four cells were booked and cancelled. The cell must now leave half of the time for merging.

One cell is still a poor stand-in for many. On real processes, the 15 cells of a part of nine tiles were planned to arrive up to 24 minutes apart, so the part missed its bound and all 15 were cancelled.
A dry run of all 15 as one job was tried in its place. It passed too, so it was dropped. A rehearsal of the cells, one beside the other, would be exact, at one dry run for each.
