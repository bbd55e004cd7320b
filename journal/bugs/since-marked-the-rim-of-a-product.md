# `--since` a product marked change again along its rim and its seams

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** The outermost row of pixels marked a felling that the earlier product already showed.

**Found by.** A new test of the overlaps of a joined product, which still failed once those were mended.

**Cause.** A raw capture reaches beyond its window, and resampling blends those pixels into the rim. They lay in no box of the baseline, or in that of the next part, and so went back to another time.

**Fix.** A pixel beyond the window has the time of the nearest place 5 m within it. The first try did so only for pixels in no box, which left the seams wrong.

**Test.** `test_a_felling_is_not_marked_again_along_the_rim_of_a_product` and `test_a_felling_is_not_marked_again_along_the_seam_of_two_parts` in `tests/imaging/test_since_overlaps.py`.
