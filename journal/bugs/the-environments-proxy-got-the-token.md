# The environment's proxy got the operator's token

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed.** With `HTTP_PROXY` set and `127.0.0.1` not in `NO_PROXY`, each call for `overfly up` went to the proxy with the token in the clear. A range of IPv6 in `NO_PROXY`, or a SOCKS proxy that no call needed, ended every command in a traceback.

**Found by.** Independent testing with other programs and files (model-run).

**Cause.** The HTTP library read all such variables when it was set up, and exempts no loopback address.

**Fix.** `client/transport.py` decides for each site's URL. One on this machine is called directly, and any other follows the standard library's reading of the variables. A setting is looked at only if a call needs it, and one that cannot be used is named without its value.

**Test.** `tests/api/test_client_proxies.py`.
