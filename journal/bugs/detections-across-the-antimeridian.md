# Detections failed across the antimeridian

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed** (B26). The example `water` failed its job for an area across the antimeridian.

**Found by.** The review at `3e71279`.

**Cause.** A grid there runs on past 180°, and so does what a plug-in draws on it. The check took that for a mistake.

**Fix.** Overfly cuts such a feature at the antimeridian, as RFC 7946 asks, so that no plug-in has to.

**Test.** `test_detections_across_the_antimeridian_are_cut_in_two` in `tests/imaging/test_extensions.py`.

**Cost.** None.
