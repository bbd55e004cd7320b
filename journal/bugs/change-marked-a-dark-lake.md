# `change` marked a dark lake

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** User 3: 31% of an unchanged lake was marked.

**Found by.** Independent testing of an analyst's work (model-run).

**Cause.** NDVI of counts from 1 to 5 is mostly rounding.

**Fix.** A difference that reaches the threshold has no data if an error of two counts in each band could explain it. That holds for any dark ground.

**Test.** `test_rounding_marks_nothing_on_a_dark_lake` in `tests/imaging/test_change.py`.

**Cost.** Weak real change on very dark ground is a hole.
