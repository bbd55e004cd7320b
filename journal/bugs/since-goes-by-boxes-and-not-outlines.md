# `--since` goes by the boxes of captures, and not by their outlines (open)

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A field lay beside a later capture's triangle, but within the box around it. It went back to the triangle's time, so a felling between the two captures was not marked.

**Found by.** A review of the code (model-run), and then a test of the imaging.

**Cause.** A delivery records only the box around each capture's outline, and the box on top is taken to hide what lies beneath. The first two attempts to show this were refused, and rightly: tiles whose centres are less than 0.9 of a tile apart count as the same ground, and neither hides the other. So it is confined to the strip in which neighbours overlap.

**Still open.** No fix was built. If no capture with an outline hid another, ordinary orders of boxes would be refused or would mark changes twice, since their tiles have outlines too. A fix needs the outlines themselves in the delivery, in the order's terms and in each capture's command.

**Test.** `tests/known_issues/test_since_outlines.py`, an expected failure.
