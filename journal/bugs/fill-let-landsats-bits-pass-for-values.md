# Fill let Landsat's bits pass for the values of a mask

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** With `values = [1, 2, 3, 4]` for QA_PIXEL, the fleet started, and `change` marked cloud as loss.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** The check passed if any listed value occurred, and fill is marked with 1.

**Fix.** Only pixels that have data in another band can bear the values out.

**Test.** `test_the_mark_of_fill_does_not_let_bits_pass_for_values`.
