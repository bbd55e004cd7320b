# A fleet file may ask for pieces that no frame can carry

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**Found by** reading the code that carries large steps (model-run).

**How it showed.** A file whose `piece_mb / byte_scale` is over about 4,000 is accepted. Its pieces have more real bytes than the 4 GiB of a frame. No such fleet was run.

**Cause.** Only a piece size that the file leaves open is fitted to the real bytes. One that it states is not checked.

**Still open.** No fix was tried.

**Test.** `tests/known_issues/test_fleet_limits.py`. It shows only that the file is accepted.
