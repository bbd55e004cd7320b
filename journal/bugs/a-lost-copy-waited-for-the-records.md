# A lost copy waited for the job records

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed.** In CI, `test_a_played_run_with_a_replaced_host_passes_the_check` left nine products on one disk for 37 wall seconds, where the check allows about 32.

**Cause.** The test kills one host, waits until it serves again, and erases another. A site serves as soon as it hears a leader, which can be before its etcd member is a voter.
On a quiet machine the member was promoted about 3 s before the second kill. Under load a join took 3 to 5 s in place of 0.8, so the erased disk could take both a copy and the quorum.
Sites found their share only in the records. So nothing was copied until the erased host had started again, and all three sites had rebuilt etcd.

CI's run was not kept. But all nine products were on the two other sites, and were copied within 75 ms of each other, which is what the first round after a recovery looks like.

**Fix.** `ground/products/prompter.py`. A site that has a product tells each of its keepers that cannot read the records to fetch it. The sweep deletes a copy that came so after its product's removal.

**Measured** on real processes, with the joining member held still and the erased host started after 10 s. The copy was back 0.9 s after the kill. The records were back after 21.6 s, and no copy could have come before.

**Options that were dropped.**

| option | why not |
|---|---|
| A site says that it serves only once it is a voter | The test would wait longer, and two faults that do overlap would still leave one copy for as long as a host is away. `/readyz` already says that. |
| The site without records reads the copy on its disk | That copy is from before its restart, and lacks just the products that matter. |

**A wrong guess** was that a member had waited out `DOUBTFUL_FOR_S`, since 37 s is about 30 and a recovery. Both members stood down within 2 s of the third site's start.

**Test.** `test_a_lost_copy_is_remade_though_its_loss_has_taken_the_quorum_too`.
