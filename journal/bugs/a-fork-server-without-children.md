# A fork server died when it had no children

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**How it showed.** `test_every_worker_and_every_replacement_holds_what_is_booked` timed out once on a loaded host, with a `ChildProcessError` from the fork server.

**Cause.** After each fork, a site's fork server reaps the children that have ended. If even the newest had ended by then, `waitpid` raised.

**Fix.** Having no children ends the reaping. `test_the_fork_server_outlives_a_moment_at_which_all_its_children_have_ended` showed the same error without the fix.
