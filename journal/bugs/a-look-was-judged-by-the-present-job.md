# An earlier look was judged by the present job's terms

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A standing `change` denied or repeated change.

- After an edit from 300 to 60 m, 16% of felled ground was never marked. The reverse marked 16% twice. Steep views did that to 4 or 5% without any edit.
- With `--since KEY`, ground outside KEY's tile that the first period had under cloud showed change from before KEY.
- A capture that was 50 s late was remembered with the clouds of its planned time.
- Ground that an edit added got two baselines, by its distance from the old area. Within the box around an old outline it counted as seen.
- `--since` a lone `change` marked change again beside a scene's cloud.

**Cause.** After [two](change-under-cloud-was-never-shown.md) [fixes](a-standing-change-forgot-its-last-product.md), a look was still only a tile, a planned time and a box.
Its grid, its margin beside cloud and its baseline were taken from whichever job looked back.

**Fix.** A look has a `Sight`: its real times, its outline, its product's grid and margin, and its own baseline. The sites read those from the product as they
sum it, and the job's history keeps them. Telemetry would not do, since it may come after the product or never. `imaging/sight.py` has the one rule for the present and the past.
A pixel that no look saw keeps the baseline of the first that covered it. Every ordered `change` is cut as the first of a series.

**What the new property test then found.**

- Beside a scene's cloud, a look's ground came from an older scene, and a steeper view blended that in as change. A look's ground now has holes there.
- The mask's holes could be wider than the margin, and such pixels were never marked. The margin now follows from the mask's reach of two grains, and in a series nothing else cuts holes beside cloud.
  A margin of 1.3 + 1.5 grains was tried first, and misjudged looks that have no sight.

**What remains.** After an edit, a new pixel may lie across the edge of what an old product showed. It has one value, and its two parts need different ones, so it goes by its centre.
A hole would only put that off to the next period. The tester's script samples points within pixels, and counts about 1% as wrong for this reason. At the centres it counts none.
In one of its 14 unedited orders, with two views near 55 degrees, 6 of 131,688 points were denied, which is one pixel. That has not been traced. It did not recur in 80 seeded series of four periods, with all views from 50 to 60 degrees, judged at the centres.
A look that is written by hand without a sight is judged as the present job's. [Mosaics and other products without a margin](change-marks-pixels-after-a-mosaic-or-thin-haze.md) were mended later.

**Tests.** In `tests/imaging/test_change.py`: `test_a_lasting_change_is_marked_once_through_edits_steep_views_and_late_captures`, the two tests after it, and two former expected failures.
`test_a_late_capture_is_looked_back_to_at_its_planned_time_before_and_after_expiry` in `tests/simulation/test_products.py` also has `overfly check` compute such a product again.

**Cost.** A job grows by each different outline of a tile's looks, up to 1,280 positions a tile. A history keeps about 100 bytes for each capture, and whole outlines once it has expired.
A site parses each product's header. Holes beside cloud are a pixel or two wider where a capture's pixels are over 1.25 times the product's, and a lone order has a margin beside a scene's cloud.
Products of `change` have other bytes, so the pinned digest changed, and earlier records that have them need their own release's `overfly check`.
