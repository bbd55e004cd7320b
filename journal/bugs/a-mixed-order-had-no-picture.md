# An order over scenes with and without near infrared had no picture

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** Its download had the parts, but no VRT, and did not say so.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** An empty fourth band has another name, and a VRT is made only of parts with like bands.

**Fix.** The two names count as one. That band of the VRT is drawn only from the parts that have it.

**Test.** `test_parts_with_and_without_near_infrared_make_one_picture`.
