# An order's geometry became convex hulls

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed** (W17). Above 400 positions, the geometry of a STAC item or a STAPI order was made of convex hulls: seven times a
winding river's area.

**Found by.** The review at `3e71279`.

**Cause.** Joining outlines can take work that grows with the square of their positions, and the guard against that counted only
positions. An outline whose rings touched became its hull too.

**Fix.** The guard counts the edges that lie near each other and that cross, and stops as soon as there are too many. Rings that
touch or cross give the ground that the product is clipped to. Only hand-written outlines with over 50 crossings of their own,
10,000 in all, or 600,000 pairs of near edges, still get hulls, which the reference now says.

**Test.** `test_the_footprint_of_a_winding_river_is_the_river` and the test after it in `tests/orders/test_areas.py`.

A first version had no limit for one outline, and took 18 s for a scribble of 256 positions.

**Cost.** The geometry of an intricate order is larger, and takes longer to work out.
