# A mosaic with measured infrared passed for partly green

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A new mosaic of one four-band scene served as a scene. It had a lake whose green and near infrared were equal, and `change` failed with the false reason
that the mosaic was made of scenes with and without near infrared. Ordering the mosaic again could not help.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** Only products in which green stood in had the tag. So a measured one was [judged by its pixels](older-mosaic-passed-for-measured.md), as if it were older than the tag.

**Fix.** Every product over a scene has the tag, which may now say `measured`.

**Test.** `test_a_mosaic_with_measured_infrared_is_not_judged_by_its_pixels`.

**Cost.** The checksums of those products differ from an earlier version's.
