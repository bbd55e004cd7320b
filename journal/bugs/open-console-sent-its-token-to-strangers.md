# An open console went on sending its token to whoever took the port

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (K43). Without `--tls`, a console tab or a client with only a URL sent its token with every call, also after `overfly up` had ended.
A page from the stranger could read it from the tab too.

**Found by.** A review of the code and its documents (model-run).

**Cause.** Over plain HTTP nothing shows who listens, and the token outlasts the run.

**Fix.** Clients send a session, which only one run accepts. The console gets it with its first answer, and the tab keeps no token.

The Python client at first did the same, and so still sent its token in its first call. It also got 401 everywhere once any port had moved. It now makes
its own sessions, by encrypting the token with the token's hash, which only the fleet has. A session names the run and the port that was called. The fleet
remembers the ports that it has left, and refuses sessions for those, so a stranger there can pass nothing on. Any other port is taken for the user's own proxy.

**What is left.** `curl` sends the token itself, as the contract has it, and so does the console at a sign-in. No process is left to hold the port, and the
token must work at the next start, so only TLS can protect them. A restored fleet knows
[most of the original's ports](a-restored-fleet-took-sessions-for-old-ports.md).

**Tests.** `tests/api/test_sessions.py`, and `test_over_plain_http_the_tab_sends_its_token_once_and_keeps_it_nowhere` in
`tests/cluster/test_console.py`.

**Cost.** The console asks for the token again after each restart. Over plain HTTP, a client with only URLs sends its first call twice, and cannot call
a fleet of an earlier release.
