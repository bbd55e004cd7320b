# `--since KEY` looked back to that product's first capture for every tile

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A forest went between the captures of a mosaic's two tiles, and the later one showed that. `change --since` that mosaic reported the loss there again.

**Found by.** A tester of the clients' tools.

**Cause.** The client took the item's `datetime`. Tiles can be captured hours apart, or days if there is cloud.

**Fix.** Each tile looks back to the time of the nearest capture in `overfly:captures`.

**Test.** `test_each_tile_looks_back_to_when_the_earlier_product_captured_it`.

**Cost.** It left [a tile over two earlier ones](a-tile-had-one-baseline.md) with one such time.
An order that an earlier version made may now be another job, so that its repeat gets 409.

**Undone, and fixed again.** `07c9ad2e` gave a `change` [one baseline](../one-baseline.md), which was that product's first capture again.
Each capture still has one baseline, but `orders/baselines.py` now chooses it for each tile: the time at which the product shows that tile's ground. A tile over captures of several times is refused.
Neighbouring tiles overlap by 700 m, so an order of the same area would always be refused if that were not allowed for. Both mosaics have the later tile on top, and only what shows counts.

| option | why not |
|---|---|
| The latest capture under a tile | It misses a change on the ground that was captured earlier. |
| A capture carries the earlier tiles under it | It is exact for any area, but brings back the state in orbit that the one baseline removed. |
| Cut each tile along the earlier borders | It takes up to nine times the captures. |
| Take captures of one pass for one time | A scene's date can fall between any two. |

A wrong guess was that the job's history shows a late capture. The satellite that was paused in the test never reported its end. So the times come from the product's STAC item, and from the plan only once the product is gone.

**Left.** Where cloud has left a hole in the upper of two overlapping tiles, the lower one shows, and that strip has the other's time. A product that was merged from shared cells lies on another grid than a new order's tiles, so a `change` since one of several cells mostly needs a time.

**Tests.** `imaging/test_change_since.py`, `test_the_parts_of_an_order_since_a_product_have_its_tiles_times_or_are_refused`, and the one above.
