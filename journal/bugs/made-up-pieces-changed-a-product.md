# Made-up pieces changed a product that was delivered before

**Mechanism.** Security. **Harm.** Lost data.

**How it showed.** A plain station that had been taken over sent one piece in the name of a large product. Each site that did not hold the product answered with
those bytes from then on. And a large product that it made up with no bytes at all crashed every site that was asked for it.

**Found by.** A tester of faults on real processes.

**Cause.** When a job had ended, a site moved any whole set of loose pieces to its shelf, and only a product site ever summed them. Until then it served loose pieces,
of a small product too, on the strength of their own checksums. The download took for granted that there is a first byte.

**Fix.** Loose pieces go to a client, or to the shelf as a whole, only once this site has found that they make the product's SHA-256. An empty product is sent as it is.

**Test.** `test_made_up_pieces_do_not_change_a_product_that_was_delivered` and `test_a_large_product_without_bytes_is_sent_as_it_is`.

**Cost.** A site that has restarted with a large product still in pieces serves it only once it has summed them again. The parts that a repair gathers
[have a page of their own](repair-served-unchecked-parts.md).

**Again.** A tester of that fix had the station ask each site for a copy, and send its piece meanwhile. The sum failed, but the part stayed, and a site that was no product site served it for good.
Now a part goes to a client only from a copy that has been whole at that site. See `test_a_made_up_piece_that_a_copy_has_gathered_goes_to_no_client`.
So a copy that is under way, or has lost its entry, serves no client until it has been summed.
