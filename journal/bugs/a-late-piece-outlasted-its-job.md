# A piece that was written late outlasted its job

**Mechanism.** Custody and second copies. **Harm.** Wrong answer.

**Found by.** Independent testing of the fix for slow syncs (model-run), at `0d75dbba`.

**How it showed.** Hours after a product had been deleted, stations that had written one of its pieces too slowly still had those bytes (P15.9).

**Cause.** Such a piece from orbit waited until it expired, since the end of its job released only the pieces that the station held.
The first fix had the end discard late pieces too, and real processes still kept them. A station is told of a job's end in answer to its reports,
and it sent none for a job of which it had only late pieces.

**Fix.** The end of a job discards its late pieces. A station repeats a report for each job with a late piece, even if that report is empty.

**Tests.** `test_a_slow_piece_goes_when_its_job_ends` and `test_a_station_that_has_only_a_slow_piece_of_a_product_hears_that_its_job_has_ended`.
On real processes, all six stations wrote a piece late, and none had any bytes once the products were deleted.

**Cost.** One small report every four minutes for each such job.
