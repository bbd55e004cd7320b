# A host called the sites only under retired names

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**How it showed.** After every fourth of a host's satellites had retired, `overfly status` showed that healthy host as silent, and it heard of no further change.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** A host has no key of its own, and calls under those of its nodes. It took turns among a fixed sample of eight.

**Fix.** It takes turns among all of them, in a scattered order, and keeps the eight latest loaded.

**Test.** `test_a_host_calls_the_sites_under_each_of_its_names_since_any_may_have_retired`.
