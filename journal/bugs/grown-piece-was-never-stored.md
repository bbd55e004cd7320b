# A piece that plug-ins had grown was carried, but never stored

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed.** Three plug-ins in a row grew a piece to 125 MB. With no fault, its job hung until four hours after its deadline, and then blamed eight healthy nodes.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [That fix](output-that-stayed-failed-its-job.md) let radios take pieces of 255 MB. But a piece must be durable within a quarter of a second of wall time, and this one took
about 0.9 s. So each receiver stalled, gave it up as an `overrun`, and was sent it again.

**Fix.** Radios take what they took before, so the step fails at once and names its remedy. The deadline could not grow instead, since `overfly check` holds nodes to it.

**Test.** `test_a_fleet_with_plug_ins_sends_no_piece_that_is_too_large_to_store_in_time`.

**Cost.** The earlier bug is open again in part. A piece of over 32 MB fails its job even where the clock is so slow that it could have been stored.
