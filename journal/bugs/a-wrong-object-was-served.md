# A wrong object was served as the product

**Mechanism.** The object store and expiry. **Harm.** Wrong answer.

**How it showed.** After one object was copied over another, every site answered an analyst with 200 and somebody else's product (storage 5).

**Found by.** Independent testing of storage (model-run).

**Cause.** An object was held only against the checksum in its own metadata, which the copy took along.

**Fix.** A site first holds the whole product against the job's record, and keeps a receipt with each part's checksum. It gives out only parts that match. The metadata is no longer used.

**Test.** `test_a_wrong_object_is_never_served`.

**Cost.** The first download at a site without a receipt reads the product twice.
