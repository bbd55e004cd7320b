# A node that was paused while it cached contacts hung its host

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed (C17).** A site was paused while it wrote a table of the host's contact cache. Every node that needed the same table
waited for as long as the pause lasted.

**Found by.** The review at `3e71279`.

**Cause.** They waited for the writer's `flock` without a limit, though the lock only saves work.

**Fix.** They wait for a second, and then go on to a second lock, for two seconds, and so on. So one of them makes the table, and not
hundreds at once.

**Test.** `test_a_process_that_is_paused_while_it_caches_a_table_holds_up_no_other`, in `tests/contacts/test_contacts.py`.

**Cost.** A table that takes more than a second to make may be made by a few processes at once.
