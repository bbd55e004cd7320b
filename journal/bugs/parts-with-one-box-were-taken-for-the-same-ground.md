# Parts with one box were taken for the same ground

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of `change` (model-run).

**How it showed.** A standing `change` marked a felling twice after a corner of its area was cut out and put back.

**Cause.** The desk looked back only to the latest part with an equal box. That part's job had dropped the looks that lay under none of its tiles.

**Fix.** Parts must also have the same size to count as the same ground.

**What remains.** Two areas with the same box and exactly the same size, such as mirror images or lines with as many tiles, are still confused. A part would have to store a digest of its tiles.

**Tests.** `test_a_standing_change_keeps_its_looks_at_a_corner_that_is_cut_out_and_put_back`, and an expected failure in `tests/known_issues/test_looks.py`.

**Cost.** A standing order keeps one more period for each such edit, within the same limit.
