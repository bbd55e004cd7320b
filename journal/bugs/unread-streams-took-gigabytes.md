# Unread streams of changes took gigabytes

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** independent testing of ground control at its limits (model-run).

**How it showed.** An analyst with 16 delivered jobs of 490 long step names opened 120 streams and read nothing. The site and its API process grew by 2 GB.

**Cause.** A read was bounded by 2,000 changes and not by bytes. Each stream joined its read into one message, of which every process on the way held copies.

**Fix.** A read of changes ends after 1 MB, and a page of a list after 4 MB. A stream passes its read on in parts of 64 kB.

**Test.** `test_lists_and_changes_are_bounded_in_bytes_and_omit_nothing` in `tests/simulation/test_archive.py`, and `test_large_records_go_out_whole_and_in_small_parts` in `tests/api/test_changes.py`.

**Cost.** Each listed record is encoded once more, to learn its size. An unread stream still holds one read, and changes of one commit are never split.
