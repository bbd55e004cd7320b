# A client's wait shortened an order's fixed dates

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients (model-run). An opportunity for the next day was refused if its order had `Overfly-Waited`.

**Cause.** A job's deadline counts from its first try, so its plan must make up for the wait. A STAPI order's deadline is worked out anew from its dates at each try, and the wait was still taken off.

**Fix.** A STAPI order is submitted with no wait.

**Test.** `test_a_client_s_wait_does_not_shorten_an_order_s_dates`.

**Cost.** None.
