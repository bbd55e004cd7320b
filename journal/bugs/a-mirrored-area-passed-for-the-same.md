# A mirrored area passed for the same ground

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of `change` (model-run).

**How it showed.** A standing `change` was edited to its mirror image and back. It lost the looks of its first period, and so could repeat a change.

**Cause.** Two parts counted as the same ground if they had the same box and size.

**Fix.** A period's part has a hash of its tiles and their outlines.

**Tests.** `test_a_standing_change_keeps_its_looks_through_a_period_of_its_mirror_image` in `tests/desk/test_edits.py`.

**Cost.** 16 characters for each part of a period. Periods from before the upgrade have no hash, and are told apart as before.
