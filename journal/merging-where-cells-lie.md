# Merging where the cells lie

**The problem.** [Shared tiles](shared-tiles.md) ended the refusals of a crowded dawn, but its orders then waited for the lines between stations.

Waits are in minutes, and each figure is one run. *The dawn* is hours 27 to 30 of the day in daylight on `kestrel-real.toml`, with 1,511 orders. *The place* is the 224 of them
that lie at its worst place. *On paper* is the real pool and planner without nodes, faults or calls forward, and takes four minutes for the dawn.

## What the lines must carry

Plans can book about 300 GB an hour into each of five sites. At the place, 168 orders read 2,587 GB, but their 146 cells have only 175 GB. A cell must cross a line about once to be at two sites,
and once more for each further site. So no reader's input need cross at all, where 1,314 GB did. The readers' products must still cross once, which is about 730 GB.

Processors set the other bound. The merging takes about 200 processor-minutes, and a site has two processors. So two sites need 50 minutes, three 33, and five 20.

## The choices

| question | chosen | not chosen, and why |
|---|---|---|
| How do a reader's inputs come to one site? | A job names the `sites` that are to get its product, and the pool names the same ones for all cells nearby. New places take turns. | A site could keep what it has fetched for one reader. The next reader's plan would then rest on the first one's, which a client may cancel. A `product` step that yields only its outline is against the contract. |
| How many sites? | Three, which leaves two when one is down. | On paper at the place, the shared orders' p95 was 140 before, and 130, 116 and 110 with two, three and five sites. Five cost as many bytes as two and three. In the one pair at the dawn, two did better: 303 orders over 150 against 342, with 7 refused against 2. That was before the fix for ties, and was not repeated. |
| When is a cell delivered? | Once all its sites have it, or the last is silent, or has gained nothing for ten minutes, or the deadline is near. | Waiting only until the booked time lost the third copy of 17 cells in 146. Each of their readers then moved inputs over the lines. |
| Who may name sites? | Any caller without a quota. | No quota counts the further copies. |
| Which site merges? | Of those that have most inputs, the one whose processors and line out would be done first. A repair counts the inputs that it has taken already. | Ties were broken for each input apart, so a quarter of the readers took their inputs at several sites, and moved 330 GB for nothing. |
| When does an order take new cells? | From 20 repeats nearby, if at the pace so far each new cell would stand for five tiles by its start. | A count alone also pools the edge of a crowd, and the last orders of the night. |
| What does a line cost a job that is booked hours ahead? | 100, and not 8. | The price follows the backlog, and at night most of the dawn's backlog has not been ordered yet. Forbidding such jobs to merge on the ground gained less. |

The rule for new cells was chosen by counting, without a planner:

| | the dawn: tiles shared, cells | the whole day | the flood's day |
|---|---|---|---|
| 60 repeats | 1,969, 539 | 4,806, 1,865 | 691, 221 |
| 20 repeats | 2,832, 1,132 | | 1,546, 763 |
| 20 repeats, and three tiles for a cell | 2,401, 730 | 5,519, 1,965 | 1,080, 477 |
| **20 repeats, and five** | 1,987, 447 | 4,159, 1,091 | 689, 223 |

## What each change gains

The dawn on paper. Each row adds to the one before it, but for those in brackets. All but the last were made before the fix for ties.

| | refused | over 150 | over 180 | p95 | the shared orders' p95 | TB on the lines |
|---|--:|--:|--:|--:|--:|--:|
| without the pool | 95 | 395 | 307 | refused | | 6.3 |
| the pool as it was | 3 | 376 | 261 | 244 | 277 | 8.2 |
| three sites for a place | 2 | 323 | 212 | 223 | 244 | 7.4 |
| (from 20 repeats; from 6) | 2; 2 | 414; 513 | 269; 354 | 230; 256 | 244; 275 | 7.9; 9.3 |
| five tiles for a cell | 3 | 326 | 218 | 220 | 232 | 7.3 |
| (no merging on the ground for jobs booked ahead) | 2 | 303 | 210 | 214 | 204 | 6.2 |
| lines at a price of 60; of 240 | 3; 0 | 288; 299 | 159; 160 | 209; 210 | 196; 156 | 6.3; 5.0 |
| (at 240, three tiles for a cell) | 2 | 342 | 173 | 215 | 191 | 5.7 |
| the first plans of a simulation with churn, at a price of 100 and with the fix for ties | 3 | 245 | 136 | 202 | 152 | |

So the rule for new cells gained nothing at the dawn by itself. It is kept because it saves as many captures with 40% fewer cells over the whole day, which was counted and not played.

Simulated with churn. The final code also has the fix for [slots that were lost on full lines](copies-and-slots-on-full-lines.md), so the gains of the last rows are not all this page's.

| | refused | over 150 | over 180 | p95 | the shared orders' p95 | from the last cell to the product: p50, p95 | `overfly check` |
|---|--:|--:|--:|--:|--:|---|---|
| the place as it was, stopped at 29:42 | 0 | 27 | 18 | 210 | 147 | | |
| the place with three sites, to its end | 0 | 26 | 16 | 216 | 143 | 28, 56 | 29 jobs set back without a fault |
| the place with the final code, to its end | 0 | 25 | 14 | 204 | 110 | 5, 20 | holds |
| the dawn without the pool, from the earlier page | 94 | 419 | 297 | refused | | | |
| the dawn as it was, from that page | 1 | 491 | 330 | 255 | | | |
| the dawn with the final code, stopped at 31:08 | 3 | 299 | 159 | **208** | 192 | 7, 39 | not run |

In a run that was stopped, each order that was under way counts by its latest plan. That was 466 of the dawn's, so its figures may be too good. The dawn without the pool was not played again with the new price.

## The wrong guesses

- **That the readers filled the lines.** Once their inputs stayed put, even a product of 700 MB still waited over an hour for its second copy. A third of the lines' time had gone,
  during the night, to tiles of jobs that could have been merged in orbit.
- **That a lower threshold would pay once the lines were relieved.** An order takes twice as many cells as it has tiles, so it does not, wherever fewer than about five orders follow.

## What is left

Four in five of the slow orders now have captures of their own. They are the first 50 or so at a crowded place, which come before anything shows a crowd, and those at places with 20 to 50 orders.
They wait for cameras. Moving an order that is admitted and still waits into the pool would reach the first kind, and was not built.

`--pool` still shares parts that the desk would not, for having under 4,096 pixels. The contract's rule is MB for each km², which such a part keeps, and its pixels are few only because a run scales its bytes down.
A shared part has no previews, since the contract gives a job previews of its own captures, and a cell's would show ground that was not ordered.
