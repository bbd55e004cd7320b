# After a read error, jobs failed or were late for want of another try

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**How it showed.** In two ways.

1. A scene could not be read for a short while. Five of six jobs were delivered about 20 minutes late, though their own satellites could have been in time.
2. Each station in turn lost a product to read errors, and was then well again. The job failed for want of a pass, with its product in orbit.

**Found by.** Testers of earlier fixes, the first on real processes and the second by reading. Each was then shown in the simulator.

**Cause.** Repairs took any plan that avoided the nodes which had failed, however late. And a station that
[could not read a product](a-station-could-not-read-a-product.md) was avoided for as long as its leader led.

**Fix.** If no plan without those nodes is on time, and one with them is, that one is taken, until half of the eight tries are used.
If no plan is found and the product is not on the ground, the stations are given another try.

**Tests.** `test_a_satellite_that_could_not_read_a_scene_is_tried_again_if_all_others_would_be_late`,
`test_a_product_comes_down_again_after_every_station_has_lost_it_to_read_errors`.

**Cost.** Up to two more searches for such a repair. A job over a copy that stays bad may spend four of its eight tries on one node, where it spent two.
