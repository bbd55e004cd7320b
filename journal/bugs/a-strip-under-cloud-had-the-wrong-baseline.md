# A strip under cloud went back to the wrong tile's time

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Where cloud let the lower of two overlapping tiles show, `change --since` that product marked a felling again that it had shown.

**Found by.** A review of the project's own records (model-run).

**Cause.** Each pixel went back to the time of the upper tile, and a delivery does not say where that had holes.

**Fix.** A pixel of the overlap has no data if the two times have different vegetation there, and the upper capture had cloud or a gap within 1.3 km. The first try left out the second condition, and lost clear strips that an existing test expects. A product with pixels of over about 400 m can have a hole further from its cloud than that. The second condition has since gone: see [the boxes of captures](since-goes-by-boxes-and-not-outlines.md).

**Test.** `test_a_felling_is_not_marked_again_where_two_tiles_overlap` in `tests/imaging/test_change_since.py`.
