# A job was acknowledged on one disk

**Mechanism.** Leaders and shards. **Harm.** Lost data.

**How it showed (L13).** A fleet file with one control site was accepted. Its jobs were acknowledged once that site had them, and
vanished with its disk. While that site was cut off, no lost product was copied again either, since only it could read the records
(seed 42400627).

**Found by.** The review at `3e71279`.

**Cause.** A majority of one is one. Products had a special case, which put their second copy on plain stations, and the records had none.

**Fix.** A fleet file needs at least two control sites. The special case is gone: products are kept at control sites only. Keeping the
records on plain stations as well would make those control sites in all but name, which one line of the fleet file does already.

**Test.** `test_a_fleet_with_one_control_site_is_refused`.

**Cost.** A fleet with one station, or one control site, can no longer be run, simulated or checked. Its data moves by a backup, which
the earlier version must take. The swarm's three fleets with one site (`one-site`, now `sites-only`, and the two made from it) have three,
on the same stations, so their seeds play other runs. `test_a_job_whose_product_is_down_but_can_get_no_second_copy_fails_in_the_end`
used such a fleet, and now has sites whose disks take no piece.
