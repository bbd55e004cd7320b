# A refusal's advice removed a last copy

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** Of five sites, one came back on a disk from before an earlier loss, two were erased, and two lost their records. `accept-loss` said to move a folder aside.
That folder had the only copy of a product, which then counted as lost.

**Found by.** A tester of [an earlier fix](a-foreign-loss-outvoted-the-archive.md), on real processes.

**Cause.** The sites cannot tell the fleet's own old folder from a foreign one, so they ask the operator. But they advised the same for both.

**Fix.** The refusal and the guide say to keep the folder, and to put the fleet's own back once the fleet serves. In two real runs that brought the product back.
The refusal also says which side is from before the earlier loss, since to move the other aside would drop every job since.

**Test.** `test_a_refusal_says_to_bring_the_fleet_s_own_old_folder_back_since_it_may_have_a_last_copy`, and the one before it.

**Cost.** One more step for the operator, until which that product gets 503. The refusal itself stays, though such a folder only lags.
