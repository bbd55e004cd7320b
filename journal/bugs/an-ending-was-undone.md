# A delivery was written for a shard that had been replaced

**Mechanism.** Leaders and shards. **Harm.** Lost data.

**Found by** independent testing of ground control (model-run).

**How it showed.** A delivered job became `accepted` again. No release had this bug.

**Cause.** The sequencer waited for heartbeats between a shard's request and the write. If the shard was replaced meanwhile, its heir inherited the job as under way, and later wrote over the ending.

**Fix.** The sequencer checks that the shard still owns the job after the sites have answered, with no wait between that and the write. We read the other requests that write, and found no such wait in them.

**Tests.** `test_no_delivery_is_written_for_a_shard_that_was_replaced_while_the_sites_were_asked`.

**Cost.** The heir asks the sites again.
