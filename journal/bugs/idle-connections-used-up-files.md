# Idle connections used up a site's files

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**How it showed** (C7). Under `ulimit -n 1024`, a stranger opened 1,100 connections. The site reported its records damaged, and crashed.

**Found by.** The review at `3e71279`.

**Cause.** The limits on connections were fixed numbers, above the limit on files. And any `OSError` while reading the records counted as damage.

**Fix.** Each limit is at most a share of the process's files, and the shares leave a third for the site's own use. An error that says only
that files or memory are short is never damage: a scrub tries again, and a start fails and is repeated.

**Tests.** `test_connections_leave_a_process_files_for_its_own_use`, `test_a_shortage_of_files_is_not_damage`.

**Cost.** With 1,024 files a site holds 128 connections without a token and 204 with one. From 40,960 files on nothing has changed.
