# An old disk won the recovery after an accepted loss

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed** (L14). All sites lost their disks, the loss was accepted, and a job was acknowledged. Then the fleet started with one old
disk put back. Every site took its records, and the job answered 404.

**Found by.** The review at `3e71279`.

**Cause.** A generation's number was one more than any that the sites knew. With the disks gone they knew none, and began again at 1.

**Fix.** The number is also at least the Unix time in milliseconds, and above any that a station remembers. That holds for every recovery, since
old disks can make the sites forget a generation without any alarm. Only a wall clock that is set back to before the old generation, together
with the loss of every note of it, gives a lower number. The stations then show that the old disk lacks the later jobs, and the sites stop.

**Test.** `test_an_old_disk_that_returns_after_an_accepted_loss_undoes_no_later_write`.

**Cost.** Generations in the log have 13 digits.
