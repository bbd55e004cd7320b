# Each change of a webhook made every desk read all orders again

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**How it showed** (a lead of the stress tests). It was read in the code, and then shown in a test. One analyst could do it without limit, and each
time all desks' writes that were under way lost their race.

**Found by.** Independent testing of crashes, hangs and overload (model-run).

**Cause.** One entry said that something had been removed, but not what.

**Fix.** A second entry says that orders have been removed. Without it, a desk reads only the webhooks again. A change of a webhook is charged to its
token like 100 kB of tiles.

**Test.** The last test of `tests/security/test_floods.py`.

**Cost.** After 40 changes of webhooks, a token gets one a second at each site.
