# A STAPI order's id was not its key

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** An order with the key `port.17` had the id `port%2E17`. A client that encoded that id for a path got 404, and the native calls knew no such key.

**Found by.** A tester of the clients' tools, reading the code.

**Cause.** The library puts ids into links as they are, so the id itself was encoded.

**Fix.** The id is the key, and only the links encode it.

**Test.** `test_an_orders_id_is_its_key_and_its_links_lead_to_it`.

**Cost.** A client that pastes an id into a path must now encode one with a `/`, `?`, `#` or `%`. Links and addresses are as they were.
