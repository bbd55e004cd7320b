# A bad sector in a mapped contact table killed nodes again and again

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** A process that touches such a page gets SIGBUS. Its replacement was forked with the same mapping, and died too, until the launcher was restarted.

**Found by.** Its mender, reading the code, and then on real processes with tables that were cut short.

**Cause.** The cache was checked only when the fork server started.

**Fix.** When a node or a planner worker dies of SIGBUS, its fork server checks the cache again and lets go of its mappings. A damaged table is made anew.

**Test.** `test_contact_tables_that_go_bad_while_they_are_mapped_are_made_again` and `test_a_bad_sector_in_a_contact_table_does_not_kill_every_later_worker`.

**Cost.** A process that has the table mapped still dies once, and the whole cache is read after each such death.
