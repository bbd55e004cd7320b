# `download --new` took haze for a loss

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Ground had become green by one period, and lay under thin haze in the next. Both products showed a gain, and their difference was marked as a loss.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** `change` holds a pixel only against its baseline, and the difference of two products had no rule on haze.

**Fix.** The same rule now holds between two looks. A product no longer has the colours for that, so the desk reads them from the fleet's scenes, for the tiles that have marks.

**Test.** `test_haze_over_an_old_gain_is_nothing_new`.
