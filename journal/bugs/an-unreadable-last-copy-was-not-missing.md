# A product whose last copy could not be read was not reported as missing

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by** a review of the code (model-run), during independent testing of the core.

**How it showed.** One holder's disk gave read errors, and the other's was erased. Clients got 503 with "ask again" for ever, and no alarm said that the product was out of reach.
The operator saw only a damaged disk and a product short of a copy. The usual remedy, a new disk, loses that product.

**Cause.** The census counts a part that cannot be read as present, so that errors which pass raise no `product_lost`. It had no third answer.

**Fix.** A site also says which parts it cannot read. If no site can read some part, the product is `product_out_of_reach` about the sites that have it, and the 503 names them.
It is still tried each second. Its sites stay unready on purpose, until the errors pass, the disk is replaced or the product is deleted.

**Test.** `test_a_last_copy_that_cannot_be_read_is_reported`.

**Cost.** The answer to a count has one more field. Brief read errors at every holder now raise this alarm.
