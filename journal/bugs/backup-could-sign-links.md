# Whoever read a backup could make links to later products

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed.** A link that was signed with a token's hash got 200. Every backup has those hashes.

**Found by.** A review of the code (model-run).

**Cause.** The hash was the key of that token's links, so that they would outlast a new first token.

**Fix.** Each token has a random key for its links, which the records have and no backup does. A token from an earlier release or from a backup gets one with its first link.

**Test.** `test_the_hash_in_a_backup_signs_no_link` in `tests/api/test_links.py`.

**Cost.** Links that were signed with a hash end at the upgrade, and those of a token that is restored end at the restore. Links of `b34e4619` stay good.
