# A link's download outlived its token

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the order desk (model-run), as desk 7. A download through a link went on after the token that had made the link was revoked.

**Cause.** The token was checked before each part of an answer only for requests that carry one.

**Fix.** That rule is now `api/revocable.py`, and links use it with their maker's token.

**Test.** `test_a_download_through_a_link_ends_when_the_token_that_made_it_is_revoked`.

**Cost.** An analyst's link now breaks off, like any other download, while its site cannot read the tokens.
