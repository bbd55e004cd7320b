# A certificate that no client accepts was taken

**Mechanism.** Security. **Harm.** Other broken promise.

**Found by** independent testing against public reports and files (model-run).

**How it showed.** A site logged `certificate_taken` for a chain whose intermediate had expired, for a key on secp256k1, and for a certificate that was only for clients.

**Cause.** Only the first certificate's names and dates were checked, and no handshake was tried.

**Fix.** The check follows the chain and reads the usage, and new files must get through a handshake in memory.
An expired authority that clients do not need is no fault: one with a valid twin in the file, a root, or one that this host's own store trusts.

**Test.** `test_a_certificate_that_no_client_accepts_is_refused` and the test after it in `tests/security/test_own_certificate.py`.

**Cost.** None.
