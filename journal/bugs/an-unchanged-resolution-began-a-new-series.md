# An edit with the same resolution began a new series

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** This was found by reading. For a standing order of release 0.4.0, `standing edit --resolution` with its own value would have made `--new` repeat old change.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** The edit compared both `tile_mb` and `pixel_m`, and such an order has no `pixel_m`.

**Fix.** It compares `pixel_m` if the order had one, and otherwise `tile_mb`.

**Test.** `test_only_another_resolution_starts_a_new_series`.
