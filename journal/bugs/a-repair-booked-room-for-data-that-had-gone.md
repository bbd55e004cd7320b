# A repair booked room for data that had gone

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm, in seed 10000213.

**How it showed.** Three jobs were named in `room_taken` and repaired, for a store that was more than half empty.

**Cause.** A repair books whatever a store's last report had, until past the job's deadline. Here that was 2,927 MB, of which the satellite had released all but 475 MB two minutes before.
Its next reports said so, but the review of overstays still counted the whole booking.

**Fix.** The review counts such a booking only up to what the store has reported since. The booking itself stays, and so keeps new plans off that room until the job ends.

**Test.** `tests/ground/test_overstays.py`.
