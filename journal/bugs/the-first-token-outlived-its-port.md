# The token of `endpoints.json` outlived its port

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed.** Without `--tls`, `curl` or a sign-in at the console sent the fleet's first token to whoever had taken the port after `overfly up` had ended. That token worked again at the next start.

**Cause.** Sessions protected only Overfly's own clients. Every other program was handed a lasting credential, with nothing to show who listens.

**Fix.** A start without TLS issues a token that follows from the first token and from that start's key. It has the first token's name, so jobs keep their owner, and links are still signed with the lasting key. `Client.from_folder` already read the locked file before each call, and now takes the token from there too.

A fleet also kept a list of the ports that it had left, and passed it on through backups and restores, so as to refuse sessions that a stranger relays from there. That list could never be complete. A fleet now refuses sessions for every port that `overfly up` can choose, but for its own, and the list is gone.

**Options that were dropped.** TLS by default costs every newcomer a browser's warning. Deleting the sessions would have been the smallest change, but they are all that protects a lasting token in Overfly's clients and in an open console.

**Test.** `test_it_carries_on_after_a_stop_and_after_a_kill`, and `tests/api/test_sessions.py`.

**Cost.** A script must read `endpoints.json` again after a restart. A plain HTTP proxy before `overfly up` needs a port outside 10000 to 32767, if Overfly's own client calls through it.
