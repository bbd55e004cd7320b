# A joined picture had classes that no part had

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two parts with the classes 10 and 30 gave a picture with all 21 from 10 to 30, at 62.6 m where 60 were ordered.

**Found by.** Independent testing of products and plug-ins (model-run).

**Cause.** The join was an ordinary mosaic. It applied its `output_ratio` a second time, and blended bilinearly.

**Fix.** A mosaic of whole products copies the nearest pixel onto a grid with the parts' own pixels, and keeps the fifth band of a `change`. No step blends any measure but reflectances.
The joining job itself is unchanged, so one that was in doubt during an upgrade is still the same job.

**Test.** `test_a_join_copies_the_pixels_and_the_bands_of_its_parts` and `test_a_mosaic_blends_no_classes`.

**Cost.** The picture has the real bytes of its parts, though it is still planned by the mosaic's `output_ratio`.
