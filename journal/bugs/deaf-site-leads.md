# A site that could send but not receive took the lead and kept it

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed (C12).** Nothing reached one site of five. It heard no leader, won the election, and kept the lead, since its own
heartbeats arrived. Every site answered 503 while `/servingz` was green. If it had lost the records too, it could not lead, but was
still chosen to hold products, and their jobs failed.

**Found by.** The review at `3e71279`.

**Cause.** A station counted as reachable if its heartbeats arrived, which shows only one direction.

**Fix.** A heartbeat names the control sites that its sender does not hear. A site that has been named for a second takes the sender for
silent, and all stations do so if it names every other site. A site stands for election only if it is in touch with a majority, and a
leader that is not is replaced: see [two sites that could not reach each other](two-sites-depose-each-other.md).

**Test.** `test_a_site_that_hears_no_station_does_not_lead` and `test_no_product_waits_for_a_site_that_can_send_but_not_receive`, in
`tests/simulation/test_partial_cuts.py`.

**Cost.** Heartbeats have new fields, so all stations of a fleet must be upgraded together. A link that fails in one direction is noticed
after three seconds of wall time, and not one.
