# A run that never ended held up its study for ever

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**Found by** a review of the code (model-run), as K41.

**Cause.** A run had no limit.

**Fix.** A run is ended after 48 hours, counts as crashed, and is not tried again. A whole day of ten times Kestrel takes ten hours of processor time.

**Test.** `test_a_call_that_never_ends_fails_and_is_not_tried_again`.

**Cost.** A run that would need longer cannot be part of a study.
