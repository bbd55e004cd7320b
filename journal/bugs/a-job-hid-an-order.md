# A job and an order took one key, and the commands gave the job's product

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** `overfly order` took one key for two different areas, of which one became a job and the other an order in parts. `overfly wait --download` gave the first one's picture.

**Cause.** Jobs and orders each checked only their own keys, while the commands take the key of either and prefer the job.

**Fix.** The desk refuses a new order under the key of a job that its sender can see, and `overfly order` refuses a new job under the key of such an order.
Both first look for a repeat, so pairs that already share a key can still be sent again. The desk's own jobs pass neither check.

**Tests.** `tests/desk/test_keys.py`, and `test_a_new_job_is_not_ordered_under_the_key_of_an_order_in_parts`.

**Cost.** A new order takes one more read, and `overfly order --key` needs a desk even for one job.

**What is left.** Admission does not read the desk's books, so a job that comes from a file, from STAPI or from the API can still take an order's key. So can one that is sent at the same moment.
