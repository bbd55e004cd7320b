# Fleets were accepted whose real bytes no host could carry

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**How it showed.** A link of 10 Gbit/s at a `byte_scale` of 1 was planned at that rate, and all of its pieces were late. A real piece of over 4 GB fitted no frame.

**Found by.** A review of the project's own records (model-run).

**Cause.** Nothing held the fleet file and the clock's speed against what a contact carries.

**Fix.** `overfly up`, `overfly run`, `overfly cluster init` and a change that takes a stop refuse such a fleet, and name the key and the values that would do. The first plan was to refuse the file when it is read. That is wrong: a link's real rate is its stated one times the speed, a simulation has no such limit, and folders and records that exist must still be read. A folder that is past the limit even at speed 1 still starts, and so does a cluster that exists.

**Test.** `tests/runtime/test_real_load.py`.
