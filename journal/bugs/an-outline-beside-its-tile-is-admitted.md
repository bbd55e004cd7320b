# An outline just beside its tile is admitted, and its job fails

**Mechanism.** Imaging. **Harm.** Other broken promise.

**Found by** an independent check of clients' requests against the promises (model-run).

**How it showed.** An `outline` lay wholly between 0.093° and 0.1° from its tile's centre. The job got 201, and then failed with `StopIteration()` and a `plug_in_failed` about a healthy site.

**Cause.** Admission allows 0.1°, which is more than half a tile.

**Fix.** A `product` step is refused if its outline has none of the tile's ground. A tile's pixels can end a fraction of one short of its edge, so an outline in that strip gets the nearest pixel, and no longer raises.

**Test.** `tests/simulation/test_outlines_of_products.py`.
