# Cursors fell at a second restore

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed** (W5). After a restore, `accept-loss` and another restore, cursors were half of what they had been, and a watcher heard of no job again.

**Found by.** The review at `3e71279`.

**Cause.** A cursor is a base plus a revision. A restore set the base to the Unix time, and an accepted loss set the revision to it, so together they gave twice the time.

**Fix.** An accepted loss sets the revision so that the sum is the Unix time.

**Test.** `test_watchers_miss_nothing_through_restores_and_an_accepted_loss`.

**Cost.** None.
