# A starved site stored pieces too late

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** At ten times Kestrel, a site that was short of processor time stored 13 surplus pieces up to 140 mission seconds after their sender had let them go, where 62 are allowed.

**Cause.** A station dropped only the pieces that had [waited out a freeze](stored-long-after-a-pause.md). One that is merely slow leaves them unread for as long.

**Fix.** A piece is stale after 30 mission seconds, or one wall second if that is more. A small one that comes unasked is then fetched, which shows whether its sender still has it.
Any other is dropped if this station's timers have run late since it was sent.

**What failed.** At first every stale piece was fetched again. On a slow network, a product then crossed six times.

**Test.** `test_a_slow_site_stores_no_piece_that_its_sender_has_long_let_go`.

**What remains.** A large or a fetched piece is still stored if it was the network that took so long, since such a network would otherwise deliver nothing.

## What the swarm found afterwards

The first fix let a piece wait out a lag for a wall second, which at speed 120 is longer than the world's rules allow. Seed 2000000005 then stored pieces 107 s late.
The limit after a lag is now 30 mission seconds at any speed, and that seed passes. No smaller scenario shows it.

Three more of 2,400 new seeds with every family are open. None fails on later code, but their events differ there, and no fix for them is known.

- Seed 2003700696 stored a piece 73 s late after the first fix. A backlog of many short turns would not be noticed as a lag.
- In seed 2056701637 the leader was overloaded for hours. Its commands twice came too late for a job's captures, and the job failed with no fault.
- In seed 2244702296, at `b2609b4e`, a piece stayed on five satellites for three hours. We do not know why.

## The limit follows the driver

Thirty mission seconds at any speed [kept a site with slow disks from storing anything](slow-disks-stopped-ground-control.md). The check allows a real host two wall seconds, and a simulation 60 mission seconds.
So each driver now gives its stations half of that, as `stale_s`. A small piece that is older is fetched whether or not a lag was noticed, which should cover the first seed above.
All three seeds pass, but their events differ again, so that proves nothing about the other two.

## Short lags added up

In swarm seed 100001053200473, at `031010c3`, a fetched piece lay unread for 72 s, though no timer was late enough to count as a lag.

**Fix.** If any timer has been late since a stale piece was sent, the site first asks its sender whether it still has that output. A fetched piece that is dropped is now fetched again, where it was forgotten.

**What failed.** To ask about every stale piece held up deliveries on a slow network that had no fault.

**Tests.** `test_a_slow_site_stores_no_piece_that_its_sender_has_long_let_go` and `test_a_fetched_piece_that_is_read_late_is_stored_if_its_sender_still_has_it`.

**Cost.** One round trip for such a piece.

## The network alone

A site now also asks about a piece that has been on its way for over one and a half wall seconds, whatever its own timers did. That is three quarters of what the check allows a real host.
To ask from 30 mission seconds on failed as before. A plain station cannot ask, and still stores such a piece. The test is `tests/simulation/test_slow_crossings.py`.
