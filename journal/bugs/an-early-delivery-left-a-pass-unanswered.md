# An early delivery left a booked pass unanswered

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** In seed 3305374, a `missed_contact` between two healthy nodes named a job that had been delivered.

**Cause.** The product had come down ahead of its booked pass. The job was closed at once, so the station dropped the pass. A relay is not told of a job's end, so it pointed, and found nobody.

**Fix.** A delivered job with a booked pass ahead drains, as a repaired one does, and so keeps the pass for pieces that are under way.

**Tests.** `tests/ground/jobs/test_early_delivery.py`.

**Cost.** Such a job keeps its reservations, at most until its planned delivery.
