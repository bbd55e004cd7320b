# Any 404 from the store counted as a deletion or a loss

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**How it showed.** While a proxy answered 404 to everything, a good product was called lost, and a deleted one stayed in the store for ever (storage 7).

**Found by.** Independent testing of storage (model-run).

**Cause.** The client looked only at the status.

**Fix.** An object is absent only if the server says `NoSuchKey`. Anything else is no answer, and is tried again.

**Test.** `test_a_404_that_is_not_about_the_object_is_no_answer`.

**Cost.** A server that never says `NoSuchKey` gets no products, and raises the alert.
