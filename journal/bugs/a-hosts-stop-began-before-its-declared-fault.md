# A host's stop began before its declared fault

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** `test_an_upgrade_under_load_keeps_every_promise` failed once. The check rejected a `missed_contact` with a site, which a satellite had logged 0.7 wall seconds before that site's declared reboot.

**Found by.** CI.

**Cause.** The record shows the site's last event at 4,880 s, and missed contacts with all of that host's nodes from 4,932 s on. Its reboot was declared at 5,051 s, when the launcher had exited.
A host freezes its nodes at once and then takes over a second to end. A declared fault had only `from`, by which it holds, so an operator could not say that.

**Fix.** A line of `--host-faults` may have `struck`, the time just before the fault was begun. The check takes the fault for a cause from then on, and still requires the nodes to be silent from `from` on. A review (model-run) found that span unbounded, and it may now be a minute at most. With that time put into the failed record, every promise holds.

**Dropped.** The host could log when it has frozen its nodes, which needs no operator. But the host that stops for an upgrade runs the earlier release, and a machine that is shut down logs nothing.
A wider tolerance before every fault would have excused failures that had no cause.

**Test.** `test_the_stop_of_a_host_is_an_excuse_from_when_it_was_begun_and_no_sooner`, and `test_the_stop_of_a_host_is_declared_with_the_time_that_it_took`.
