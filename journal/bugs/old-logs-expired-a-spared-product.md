# A restore with the logs of 0.4.0 alone dropped a spared product

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A fleet of 0.4.0 spared a product after its backup, because a job under way read it. After a restore with `--events`, that product answered 410, though the backup had it.

**Found by.** Independent testing of the second fixes of restores (model-run).

**Cause.** That release's event `expired` gives the horizon, and not what it has spared. The restore filled the gap with what the backup had spared, which was a guess.

**Fix.** An event that does not say what it has spared removes nothing.

**What was dropped.** The logs could narrow it down only by more guesses. They do not say which products a job reads, a reader's admission is in one site's log alone, and `released` is also logged for a surplus copy and for a move to the object store.

**Cost.** With no disks, the products that a fleet of 0.4.0 let expire after its backup are back. They expire again when the operator sets the policy.

**Test.** `test_a_restore_with_logs_alone_keeps_a_spared_product`.
