# A new first token ended every link

**Mechanism.** Security. **Harm.** Other broken promise.

**Found by** independent testing of the operator's tools and of the order desk (model-run).

**How it showed.** After `overfly up --new-token`, an analyst's link answered 404, though it had not expired and her token still worked.

**Cause.** All links were signed with a key from the first token.

**Fix.** A link is signed with the hash of the token that made it, of which it shows only a quarter. The old first token's own links end with it, and the answer says so.

**Cost.** A site reads the tokens before it checks a signature. A backup has those hashes, so its holder can make a link to a product whose checksum they know.

**Test.** `test_a_new_first_token_ends_only_the_links_that_the_old_one_made`.
