# A change since a joined product went back too far along its seams

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Strips of about 700 m, where two tiles of the earlier product overlap, were compared with the capture that the product does not show. What it did show was marked again.

**Found by.** Independent testing of orders (model-run), in one run on real processes.

**Cause.** Each part of an order has tiles of its own, so those on either side of a border can lie close together. By their centres they counted as two captures of the same ground, and the whole product then went back to the earliest capture wherever any overlap. That product had four such pairs, whose boxes overlapped by 0.00002 degrees.

**Fix.** Two captures show the same ground only if their boxes also have more than a border in common.

Parts with slanted borders have boxes that overlap, so such a product still has no layers. It marks nothing again either, since [an overlap whose captures disagree has no data](since-goes-by-boxes-and-not-outlines.md).

**Test.** `test_the_overlap_of_two_tiles_has_the_upper_ones_time_though_another_part_adjoins` in `tests/imaging/test_change_since.py`.
