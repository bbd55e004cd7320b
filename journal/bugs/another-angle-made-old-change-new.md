# Another angle made single pixels of an old change new

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two periods of a standing `change` that saw the same moment of the synthetic Earth differed in up to 0.2% of their pixels.

**Found by.** A review of the project's own records (model-run).

**Cause.** The camera samples that Earth at points, so one view catches a sliver of a changed field that the other misses. No rule on the two products alone can tell that from a small true change.

**Fix.** A mark stands only if the synthetic Earth differs between the two looks at the pixel's centre or at a corner. Otherwise the pixel has no data. That draws each tile with marks up to ten more times at the desk. Products of scenes are averaged, and are not judged so.

**Test.** `tests/imaging/test_angles.py`.
