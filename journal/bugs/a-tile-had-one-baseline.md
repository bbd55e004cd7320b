# A tile over two earlier ones looked back to one time

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A forest went between the captures of a mosaic's two tiles. `change --since` that mosaic was ordered for a field on their border.
One half of it showed a loss that the mosaic already had, or the other half missed one.

**Found by.** A tester of an earlier fix, reading the code.

**Cause.** A capture had one `baseline_s`, that of the nearest earlier capture.

**Fix.** A capture also carries the earlier tiles that it lies over, and `change` looks back to the time of each within it. They are layered as an order's mosaic has them.
Cutting the tile along their borders would have needed no new field, but up to nine times the captures.

**Test.** `test_a_tile_that_lies_over_two_earlier_captures_looks_back_to_each`, `test_the_earlier_captures_under_a_tile_reach_the_camera_across_the_antimeridian`.

**Cost.** Jobs, commands and products' metadata have a new field, `baselines`, which only such captures use. An earlier release refuses such a job, and the repeat of its own order may get 409.
`change` draws the past of such a tile about twice. Where two earlier tiles overlap, by 700 m, the upper one counts even if it had a hole there.
