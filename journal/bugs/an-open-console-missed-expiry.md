# An open console listed expired products as delivered

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of the console (model-run).

**How it showed.** The list said "delivered" under "live" until the page was reloaded.

**Cause.** The console lists the jobs once and then follows the stream of changes. Expiry makes no change, and an analyst may not read its horizon.

**Fix.** Expiry goes in the order of the jobs' ends. So the console asks about its oldest product and its oldest job, and bisects if one has expired.

**Test.** `test_an_open_list_shows_that_a_product_has_expired_and_then_drops_its_job`, which stands in for the site's two answers.

**Cost.** A visible tab makes two more requests every 2 s.
