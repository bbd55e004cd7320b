# A site was ready with a copy that it could not read

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** A disk failed every read of a product, however often that was written. Its site fetched the product again and answered 200 at `/readyz`,
so an operator could replace the site with the only good copy.

**Found by.** A tester of the cores, reading the code. Its mender showed it in the simulator.

**Cause.** A repair trusted the bytes that it had fetched, and not those on the disk.

**Fix.** A part of a doubted copy is read back once it is written. If that fails, the copy stays doubted. It is read again at each try, and fetched again once a minute of wall time.

**Test.** `test_a_site_is_not_ready_while_it_cannot_read_the_copy_that_it_has_mended`.

**Cost.** One more read for each mended part. A disk that stays bad raises an alarm for each such part each minute, where it did at each sweep.
A blob within the database may be read from the kernel's cache. The sweep finds a bad one.
