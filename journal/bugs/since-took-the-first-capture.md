# `--since KEY` looked back to that product's first capture for every tile

**How it showed.** A forest went between the captures of a mosaic's two tiles, and the later one showed that. `change --since` that mosaic reported the loss there again.

**Found by.** A tester of the clients' tools.

**Cause.** The client took the item's `datetime`. Tiles can be captured hours apart, or days if there is cloud.

**Fix.** Each tile looks back to the time of the nearest capture in `overfly:captures`.

**Test.** `test_each_tile_looks_back_to_when_the_earlier_product_captured_it`.

**Cost.** It left [a tile over two earlier ones](a-tile-had-one-baseline.md) with one such time.
An order that an earlier version made may now be another job, so that its repeat gets 409.

**Undone.** Since `07c9ad2e` a `change` has [one baseline](../one-baseline.md), which is that product's first capture again. So a change between the captures of its tiles is reported once more. The guide says which time is taken, and the test is gone.
