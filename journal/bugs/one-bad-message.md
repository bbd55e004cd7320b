# One bad message from a member did lasting harm

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (C9). A piece with an empty lineage crashed every site again and again. Unreadable bytes, or an unknown neighbour, crashed one. A negative
rate or a NaN stopped admission for good. Any satellite could fail another's step. Changed bundles crashed `rows_for` and `encoding.decode`.

**Found by.** The review at `3e71279`.

**Cause.** Decoding checked types, and little checked values. A report was believed about any step, from any node.

**Fix.**

- `model/vetting.py` checks names, times, sizes and lineage, for bundles at the radio, for telemetry, and for a plain station's messages.
- `ground/jobs/credence.py` believes a node only about its own steps, and about pieces only of the job's steps.
- A measurement can be absurd and still in range. It keeps every job out, so nothing corrects it. Estimates that are off by more than a factor
  of two are now forgotten after six hours without a measurement, and a new leader drops any that are no numbers.
- A control bundle that nested lists without end raised `RecursionError` before its signature was checked. It is now rejected, and so is such an answer from a witness.
- An input that a built-in operation cannot read fails its job. A product that is no image gets 409 for its quick look and its STAC item.
- A site took a plain station's word for what a product is, when asked to keep a copy. It stored the copy under a false label, and it looked
  on its loop for each of up to two billion parts. Unless its own disk has that very label, it now reads the job's record first.
- An image whose header gave it no rows or no columns made kernels read outside it, which killed the node. It is now such an unreadable input.

At first the checks rejected one honest message: a plain station's answer that its line was busy for over an hour, as it is in a long slot on a slow
line. A line now names a time at most half an hour ahead, and is asked again then: `test_a_plain_station_is_believed_that_its_line_is_busy_for_hours`.

**Tests.** `test_a_site_copies_for_a_plain_station_only_a_product_that_is_on_record`, and `tests/simulation/test_lies.py`, with the fuzzer `tests/swarm/liar.py`. Without the checks on messages and reports, 84 of its
first 105 seeds met an exception. In 56 seeds of the swarm, no honest message was rejected or cut.

**Cost.** Every report is read twice more. A site that lacks a product and cannot read the records lets a plain station keep its pieces longer.
A fleet that really is over twice as slow as its file says learns that again after six idle hours.
A member that lies can still spoil the jobs whose data it holds, and keep jobs out for as long as it goes on lying.
