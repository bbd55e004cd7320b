# A product expired before its delivery was logged

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**Found by.** A review of the code. It was a known issue without a test.

**How it showed.** With an expiry of seconds, a leader that died as it accepted a product left a job that was logged as delivered after its product had gone.

**Cause.** A deletion waited for the marker `unlogged/`, and expiry did not.

**Fix.** The horizon stops at the earliest job that has that marker. The first try had the reaper wait for it, and the test still failed: the sweep of a disk deletes expired products too, and clients would have had 410 meanwhile. A commit of a delivery that takes longer than the whole expiry can still come after the horizon has passed it.

**Test.** `test_a_product_does_not_expire_until_its_delivery_has_been_logged`, which puts the marker back by hand.
