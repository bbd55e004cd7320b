# A host was given an IPv6 address, and crashed at every start

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**How it showed.** `cluster init` and `cluster update` took `::1`. `endpoints.json` then had no valid URL, and the host ended with a traceback.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Nodes listen only on IPv4, which nothing checked or said.

**Fix.** An address with a colon is refused, which covers one with a port too. The guide says IPv4.

**Test.** `test_an_address_that_no_node_could_listen_at_is_refused`.

**Cost.** None. A DNS name that has only an IPv6 address is not noticed until its host starts.
