# A piece that was written late outlasted its job

**Found by.** Independent testing of the fix for slow syncs (model-run), at `0d75dbba`.

**How it showed.** Hours after a product had been deleted, stations that had written one of its pieces too slowly still had those bytes (P15.9).

**Cause.** Such a piece from orbit waited until it expired, since the end of its job released only the pieces that the station held.

**Fix.** The end of a job discards its late pieces too.

**Test.** `test_a_slow_piece_goes_when_its_job_ends`.

**Cost.** None.

**What is left.** On real processes, two stations still had such a piece afterwards. That was not traced. A station that has reported nothing of a job may never be told of its end.
