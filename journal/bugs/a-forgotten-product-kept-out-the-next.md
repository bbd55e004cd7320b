# A forgotten product kept out the next large product of its key

**Mechanism.** Backup and restore. **Harm.** Other broken promise.

**How it showed.** After an accepted loss, sites came back on old disks with a product that the records had forgotten. A new job of that key, with a large product, was never delivered.

**Found by.** A tester of the control sites, reading the code. The simulator confirmed it.

**Cause.** A site fetched no offered piece if it had any product under the job's key.

**Fix.** It passes over only the pieces of the very output that it has. Small products were always taken so.

**Test.** `test_a_forgotten_product_on_a_site_s_old_disk_does_not_keep_out_the_next_of_its_key`.

**Cost.** A site may fetch the pieces of another attempt that are offered just after a delivery. They are released with the job's others.
