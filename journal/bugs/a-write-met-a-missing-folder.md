# A write into a folder that had gone crashed its node

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the core (model-run), in two fault checks, as `no-crash`.

**How it showed.** A site's disk was erased while it ran. Its next write of a large blob ended it with `FileNotFoundError` and a `crash`. It mended itself at its next start.

**Cause.** Only the scrub took a missing file for damage. [Measuring the room](a-vanished-disk-crashed-its-station.md) had been mended by itself.

**Fix.** Any call of an open disk that finds a file or folder missing has found damage.

**Test.** `test_a_write_that_finds_its_folder_gone_has_found_damage`.

**Cost.** None.
