# A site gave up good pieces for a copy that it could not read

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** One of a product's two sites could read its loose pieces, but no product. It confirmed the pieces, and the job was delivered.
It then wrote them as one blob and deleted them, which left the product one readable copy.

**Found by.** A tester of [an earlier fix](a-first-copy-was-not-read-back.md), reading the code. Its mender showed it in the simulator.

**Cause.** A small product was trusted, and its pieces were released, as soon as it had been written.

**Fix.** It is trusted only once it has been read back, whether it was fetched or made of pieces. Until then the pieces stay, and the site serves the product from them.

**Test.** `test_a_site_keeps_the_pieces_of_a_small_product_until_it_has_read_its_copy_back`.

**Cost.** One more read and one more sync for each copy of a small product. That has not been measured. A blob within the database may be read from the kernel's cache.

**Still open.** A large product's pieces are not written again: they have been read for the checksum, and become its parts. If those then fail their reads, or a site
has no pieces to keep, there is one good copy. The site raises an alarm and is not ready, but no third site makes a copy. Keeping pieces cannot help there.
Every site works out where a product belongs from which sites are up, so all would have to learn of each bad copy, which takes a change of protocol.
`test_a_third_site_copies_a_product_that_one_of_its_two_sites_cannot_read` is expected to fail.
