# A site that was alone said that it was ready

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** Once, at a site that was cut off and had the only copy of a product. An operator takes `/readyz` as leave to replace the next disk.

**Found by.** The review at `3e71279`.

**Cause.** A site had its share if it held what belonged at it among the sites that were up, even if that was itself alone. It takes a site that
leads and reads the records but hears no heartbeats: a fleet's only control site, or one whose other port is cut.

**Fix.** A site has its share only while it hears another.

**Test.** `test_a_site_that_hears_no_other_is_not_ready`.

**Cost.** None.
