# Bug: a site disowned its new folder

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** A site first started on a full disk. Once there was room it stayed down, since its folder "names no cluster", and at its next start the whole host was refused.

**Found by.** A tester of [an earlier fix](foreign-records-won-a-recovery.md), on real processes.

**Cause.** The site went on when it could not write its folder's name. SQLite then made an empty file, which needs no room, and a database without a name is refused.

**Fix.** A site that has no database does not start until it has named its folder. Its host still starts, and tries it again.

**Test.** `test_a_site_makes_no_database_until_it_has_named_its_folder`.

**Cost.** None: it could not have made its database either.
