# With many tokens, each change cost megabytes, and a burst deposed the leader

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (stress 2 and 3). With 19,000 tokens, 150 more took the etcds from 0.4 to 3 GB, and 48 revocations at once ended the leader's term.

**Found by.** Independent testing of crashes, hangs and overload (model-run).

**Cause.** All tokens were one value. Each change sent it through Raft, and so did each try that lost its race. Each request for a link went through
all of them too.

**Fix.** Each token has a slot of its own, and a changed quota has one for its whole team. A small head has their checksum, so a site reads only what
was written since, and knows when that is not enough. A site's changes take turns, one for each operator, and a client is asked outside its turn. The
old value is read as it is, and the first change moves it into slots. The family keeps its prefix and its fate. 300 more tokens now take the etcds
from 176 to 183 MB.

**Test.** `tests/security/test_floods.py`. In `tests/security/test_tokens.py`, `test_each_site_has_the_tokens_that_a_plain_table_would_have` begins
with the old value.

**Cost.** The stored layout is new, and earlier releases cannot read it. The first change after the upgrade writes every token once.
