# An open console went on sending its token to whoever took the port

**How it showed** (K43). Without `--tls`, a console tab or a client with only a URL sent its token with every call, also after `overfly up` had ended.
A page from the stranger could read it from the tab too.

**Found by.** A review of the code and its documents (model-run).

**Cause.** Over plain HTTP nothing shows who listens, and the token outlasts the run.

**Fix.** The first answer gives a session, which only that run accepts, and the client sends only that from then on. The tab keeps no token. After a
restart the Python client makes the next session from its token without sending it. That works only if the fleet has all the same ports, or a stranger
at one could pass the calls on.

**What is left.** `curl`, and a new client's first call, send the token itself, as the contract has it. The fleet is not running then, so only TLS can
protect them. `tests/known_issues/test_security.py` shows that.

**Test.** `tests/api/test_sessions.py`, and `test_over_plain_http_the_tab_sends_its_token_once_and_keeps_it_nowhere` in
`tests/cluster/test_console.py`.

**Cost.** The console asks for the token again after each restart. A client with only URLs must be made anew if a site's port has changed.
