# A cancellation was carried out after its try was over

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), during independent testing of the core.

**How it showed.** A cancellation waited in a shard that was behind with its work. Its client got 503, and the job was cancelled afterwards (P11.14).
So it was if the site was held up just after the client's sign of life. A shard that is frozen is replaced, and did not show it.

**Cause.** A submission says until when it is wanted, and a cancellation did not.

**Fix.** It does now, from before the sign of life, and a shard drops one that comes later.

**Test.** `test_a_cancellation_does_not_outlive_its_try`.

**Cost.** `Cancel` has one more field. A cancellation that takes over four seconds to be confirmed and reach its shard gets 503, and must be repeated.

**What cannot be closed.** A cancellation that its shard has taken in time may be written later, or its answer may be lost. So a 503 still means that it may have been carried out.
