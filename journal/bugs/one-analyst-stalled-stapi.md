# One analyst stalled STAPI

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**How it showed.** An analyst kept eight orders with intricate areas at a site, which is within their limits. Another's read of one order took 35 s, and a list of five got no answer in 90 s.

**Found by.** A tester of the clients, on real processes.

**Cause.** All requests shared one queue for the geometry worker, and its time was charged to nobody. Each order of a page joined that queue anew.

**Fix.** A holder has one request in the queue at most, and rests 3 s for each second of processor time that it took. Two seconds of rest may be put off.

**Test.** `test_one_holders_intricate_areas_do_not_hold_up_anothers_page`.

**Cost.** One holder gets a quarter of the worker's time at most, even if nobody else wants it. Others may still wait for one area of each holder.
