# A proxy that reached no site was taken for one

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** Behind `HTTPS_PROXY`, `overfly restore --bundles` said that a control site still answered, though all were down.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Any error but one of the connection counted as an answer, and the proxy's 503 is none of those.

**Fix.** A proxy's 502, 503 or 504 counts as a site that cannot be reached. Any other refusal of the proxy's is reported as that, and no restore is made on it.

**Test.** `test_a_proxy_that_reaches_no_site_is_not_taken_for_one` in `tests/api/test_client_proxies.py`.
