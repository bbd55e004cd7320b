# Products were deleted for a bad read

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed (L3).** Seconds of read errors lost every product that was asked for meanwhile. So did one wrong bit in a different part of
each copy, and a caller that stated a wrong checksum.

**Found by.** The review at `3e71279`.

**Cause.** The disk returned an error as empty bytes. A site held what it read against the caller's checksum, and deleted the whole
product if they differed. After a salvage it also deleted every part of a product that had lost one.

**Fix.** The disk raises `Unreadable`. A product is held against its own label, and a bad one is only marked as doubted
(`ground/products/shelf.py`). Its good parts are still served, each bad one is overwritten when good bytes are in hand, and it is read
again in every round. The other places that delete:

- A *piece* was deleted for a read error too. It is now kept and read again. After half an hour of errors and two minutes of wall
  time it counts as lost, since a bad sector must not hold up its job for ever. The first fix then deleted it, so errors that long at both
  holders still lost a capture that could not be taken again. It is now only set aside: it keeps its room, is read every two seconds, and is
  used and reported again if it turns out whole. One whose bytes are wrong still goes at once, as promise 2 allows.
- A *segment of the archive* was never deleted, but read errors at every site were reported as its loss. Such a site now answers that it is unsure.
- A *salvage* copies the database before it drops a row, and a read error there stops it with nothing changed. But SQLite reports
  a read error in that copy as damage, and five of them dropped rows that were good. The rows are now gathered until no more turn up, which
  takes at least twice as long, and the salvage starts over if the copy cannot be read through afterwards.

**Tests.** `tests/simulation/test_bad_reads.py`, `test_read_errors_during_a_salvage_lose_no_row` and
`test_an_error_in_reading_a_blob_is_not_passed_off_as_its_bytes`.

**Cost.** A part's label now names its product, and there is a bucket of doubted products. Old labels are still read. A large product's
`stored` and `released` events are for single parts, so `test_every_site_serves_it_and_a_lost_or_damaged_copy_is_made_again` waits for
the site to be ready, where it waited for one such event. `Fetch` has another field, so all hosts must be upgraded together.

**Found later, in the event log.** A piece that was back was logged as `stored` with no `from`, which means that it was made there. The mistake lay before that:
it had been logged as `released`, which means that it is deleted. It is now logged as `set_aside` and `read_again`, and as `released` only when its bytes go
(`test_a_piece_that_can_be_read_again_is_not_logged_as_made_by_its_holder`). The tests that waited for that `released` wait for `set_aside`.

A part of a product whose bytes had been read wrongly, and then rightly, was logged as made there too. It now has [the same two events](kept-without-a-start.md).
