# A request that offered HTTP/2 lost its body

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** A valid job from Java's standard client, or from `curl --http2`, got 422.

**Found by.** A tester of the clients' tools.

**Cause.** Both send `Upgrade: h2c`. The parser then takes what follows the head for the other protocol, so the API saw an empty body.

**Fix.** Such a head is parsed again without the offer, which HTTP lets a server ignore.

**Test.** `test_an_offer_of_another_protocol_is_ignored_and_the_body_is_read`.

**Cost.** `CONNECT` always gets 400.
