# Links were plain HTTP behind a proxy that ends TLS

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** independent testing of the clients (model-run). Behind nginx, links to products and the catalogue's next pages began with `http://`, and failed.

**Cause.** A site made links from the scheme of its own connection.

**Fix.** It takes `https` from `X-Forwarded-Proto`. The server's own option for that would also have believed a caller's address, which goes into the log.

**Test.** `test_links_are_for_the_scheme_by_which_a_proxy_was_called`.

**Cost.** None.
