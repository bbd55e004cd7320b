# One part that no site could send kept an order's other parts back

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** The object store lost the first of three parts. `overfly orders download` fetched nothing, and did not name the part.

**Cause.** The loop over the parts passed over a deleted product, but ended at any that got no answer. So did that of `--new`.

**Fix.** Both share one loop, which goes on for as long as the fleet answers for the job, and names the parts at its end. The command then writes the picture of the rest,
and exits with 5. A joined picture that no site can send gives way to a VRT.

**Tests.** The first three in `tests/cli/test_order_keys.py`.

**Cost.** Each such part takes the client's 30 s of tries.
