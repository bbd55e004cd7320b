# Shared tiles

**The problem.** At a crowded dawn, or in a flood, the same ground is ordered twenty times and captured twenty times. On paper, serving such orders from
the cells of a world grid took a day in daylight from a p95 of 251 minutes to 148. That model merged each order on the ground for the price of its own tiles, and had no lines.

## The choices

| question | chosen | not chosen, and why |
|---|---|---|
| What is a pooled order? | A job under the order's own key that reads its cells' products. Ground control needs no notion of a pool. | A composed product in the desk would need its own delivery, exactly once. |
| What does the pool store? | Nothing. A new clerk starts an empty pool, and only shares less. Each pool uses and discards only its own cells. | Cells in the books would cost a write for each order, and a count of users that two clerks must agree on. |
| When does an order share? | Once 60 tiles nearby repeat ground that another order has, or if it needs fewer new cells than it has tiles. | A count of orders nearby would also pool a survey, which repeats nothing and would need twice the captures. |
| How is a cell captured after each order's start? | It serves only orders that start no later than it does, so a new cell is held for up to 45 minutes. | Going by its planned capture needs no hold, but a later plan may capture sooner. |
| Where is a product cut to its order? | In its last step. A `product` step's `outline` travels there in the shots. | Cut before the mosaic, `change` could not repeat the steps for its baseline. |
| How can `change` read a cell? | The product of one rectified tile now says how it was made. | A `change` in each cell would be shared only among orders of that recipe. |
| Who pays? | The fleet owns the cells. Each order's quota counts the products that it reads. An analyst's own orders are no crowd for that analyst, since cells have no fair share. | The first order's owner would pay for strangers, and see their ground. |
| When does a cell's product go? | With the end of its last order. Every hour the clerk also deletes those that have lain for an hour and that no job reads. | At first, a lost clerk's cells were left to the fleet's expiry. A tester found 79 and 82 of them after two runs, and without an expiry they stayed for good. |
| What if a cell is refused, or fails? | The order falls back on its own captures, or fails with the cell's reason. | |
| Orders with a limit on cloud? | They never share. | A cell that is clear enough as a whole may hide all of a small order. |
| Parts of under 4,096 pixels at their resolution? | The desk does not share them, and they make no crowd. Their own captures have that many however small they are. `--pool` in a run still shares them: at the default `byte_scale` that is most orders, and the run is there to measure the queues. | Cut from a cell, a plot of 100 m had one pixel. To enlarge it would state a resolution that it lacks. |
| What is a shared part's cloud? | What the mask cut out of its own ground in each cell, which includes the mask's margin of a pixel. | The cell's figure was off by over 25 points for 4 parts of 36. |

## What was measured

Each figure is one simulated run, and waits are in minutes.

**The flood,** on `kestrel-ground.toml` with its faults. 343 of its 500 orders shared, and their 691 tiles became 221 cells. No other job shared.

| | refused | late | p50, p95 | the other jobs' p95 |
|---|--:|--:|---|--:|
| with the pool, to the end | 0 of 500 | 46 | 139, 186 | 118 |
| without it, stopped at 2:46 | 72 of 423 | 16 expected | | |

So 9.2% were missed, against a target of 2%. The run fails `overfly check`: 277 products that lost a copy with Singapore waited up to 3.7 hours for another,
while jobs filled the lines. The run without the pool was stopped too early to say whether it does the same. One download also seems to have crossed its line too fast.

**The dawn,** hours 27 to 30 of the day in daylight on `kestrel-real.toml` with churn, 1,511 orders. The runs were stopped early, so each order that was under way counts by its latest plan.

| | stopped at | shared | refused | over 150, with those | over 180 | p95 |
|---|---|--:|--:|--:|--:|--:|
| without the pool | 30:25 | | 94 | 419 | 297 | refused |
| from 20 repeats | 29:19 | 428 | 3 | 578 | 417 | 292 |
| from 60 repeats | 30:12 | 291 | 1 | 491 | 330 | 255 |

## The wrong guess

The pool ends the refusals, but not the waits. **The cameras' queue has become one for the lines between stations.** From 60 repeats, the median order is merged an hour after its last cell.
An order reads twice as many cells as it has tiles, and a cell has the size of the largest tile nearby, so it moves about 2.6 times its own bytes. Each cell lies at two sites of five, and each order sends it again.
By a rough count, the dawn with 20 repeats needs four hours of every site's line.

[Merging where the cells lie](merging-where-cells-lie.md) has what was done about that, and the rule that has replaced the 60 repeats.

## An object store that is down

A reader whose input was only in the store got a new plan every few minutes, since the leader saw only a late task. The site now reports that task as behind, and
the leader waits, unless one of the job's stations has had a fault. The job is still given up four hours after its deadline.
