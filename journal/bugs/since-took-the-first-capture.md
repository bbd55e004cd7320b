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
Each capture still has one baseline, but `orders/baselines.py` now chooses it for each tile: the time at which the product shows that tile's ground. A tile over captures of several times was refused.
Neighbouring tiles overlap by 700 m, so an order of the same area would always be refused if that were not allowed for. Both mosaics have the later tile on top, and only what shows counts.

| option | why not |
|---|---|
| The latest capture under a tile | It misses a change on the ground that was captured earlier. |
| A capture carries the earlier tiles under it | It is exact for any area, but brings back the state in orbit that the one baseline removed. |
| Cut each tile along the earlier borders | It takes up to nine times the captures. |
| Take captures of one pass for one time | A scene's date can fall between any two. |

A wrong guess was that the job's history shows a late capture. The satellite that was paused in the test never reported its end. So the times came from the product's STAC item, and from the plan only once the product was gone.

**Three more, found by a tester.** The same area was refused if the product was merged from shared cells or joined from parts, since new tiles straddle those.
Once such a product was removed, it had no times at all. And removing any product moved the baseline of a late capture, so that a repeated order got 409.

- A tile over captures within a day of each other takes the earliest, which misses no change. It may mark again what changed within that day, so wider spans are still refused.
- The times come only from histories, which are thinned but never removed. A thinned history keeps its `product` steps, and `history?only_captures=true` follows them at the site, since an analyst cannot read a cell's job.
- So a late capture counts at its planned time, which is never after the true one. The true time would have to be stored with each delivery.

**Left.** Where cloud has left a hole in the upper of two overlapping tiles, the lower one shows, and that strip has the other's time.
The captures of a merged or joined product count as one layer, so a tile takes the earliest of all that it touches. A backup has no history of a removed product that is not yet archived.

The last two, and the planned times, were [mended later](since-took-the-planned-times.md).

**Tests.** `imaging/test_change_since.py`, `simulation/test_since_merged.py`, `test_a_baseline_is_never_read_from_the_product_which_may_go`, `test_the_parts_of_an_order_since_a_product_have_its_tiles_times_or_are_refused`, and the one above.
