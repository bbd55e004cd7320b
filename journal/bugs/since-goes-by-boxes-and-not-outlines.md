# `--since` went by the boxes of captures, and not by their outlines

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A field lay beside a later capture's triangle, but within the box around it. It went back to the triangle's time, so a felling between the two captures was not marked.

**Found by.** A review of the code (model-run), and then a test of the imaging.

**Cause.** A delivery records only the box around each capture's outline, and the box on top was taken to hide what lies beneath, except near cloud. The first two attempts to show this were refused, and rightly: tiles whose centres are less than 0.9 of a tile apart count as the same ground, and neither hides the other. So it was confined to the strip in which neighbours overlap.

**Fix.** A box no longer hides another. Where two overlap and their times have different vegetation, there is no data. That replaces the search for the upper capture's cloud. It costs the clear overlaps of plain rectangles too, but only where the ground changed between the two captures.
It also holds for ground that was captured twice, where a change between the two used to be marked though the product might show it.
To keep the rectangles' overlaps would need the outlines themselves in the delivery, in the order's terms and in each capture's command, which was not built.

**Test.** `test_a_felling_is_not_denied_in_a_field_within_the_box_of_a_later_capture` in `tests/imaging/test_since_overlaps.py`.
