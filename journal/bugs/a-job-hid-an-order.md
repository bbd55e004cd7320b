# A job and an order took one key, and the commands gave the job's product

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** `overfly order` took one key for two different areas, of which one became a job and the other an order in parts. `overfly wait --download` gave the first one's picture.

**Cause.** Jobs and orders each checked only their own keys, while the commands take the key of either and prefer the job.

**Fix.** The desk refuses a new order under the key of a job that its sender can see, and admission refuses a new job under the key of such an order.
At first only `overfly order` looked for that order, so a job from a file, from STAPI or from the API could still hide it.
Both first look for a repeat, so pairs that already share a key can still be sent again.

**Tests.** `tests/desk/test_keys.py`, and `tests/simulation/test_shared_keys.py`.

**Cost.** A new order takes one more read. Admission asks for one more key in a read that it already made.

**At the same moment.** Neither write expected the other's key to be free, so both could be admitted. The order's commit now expects that. So does a job's write that presumes the tokens, which may fail without harm and is then tried again.

**In a batch too.** That left every other write of a job, since its failure would have deposed the leader. Independent testing of orders (model-run) raced a batch against an order, and both got 13 of 40 keys.
Now every new job's write expects that no order has its key, unless another analyst's order was there already. If the commit fails, the writer reads which keys are taken, and commits again without those jobs. A job that has moved others was thought impossible to leave out, but their new plans fit without it, so they are written and stay moved. The lost race costs one read and one more commit.
