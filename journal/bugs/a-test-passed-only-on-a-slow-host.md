# A test passed only on a slow host

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** CI.

**How it showed.** `test_a_replaced_host_hears_of_new_orbits_and_the_merged_record_has_them` failed with "in the workload at 0.0 s, but sent at 5616.3 s".

**Cause.** The test began to play long after its job was due, which the manual says that the check rejects. But the check took any overrun since then,
of any node and however short, as an excuse for any delay. Nearly every run had one. `test_a_host_joins_and_a_satellite_retires_under_load` did the same.

**Fix.** Both tests make their jobs due after the player has started, by `Hosts.soon_s`. An overrun now excuses a late client only for its lag, plus the time that
a restart may take, since the clients measure no lag of their own.

**Test.** `test_an_overrun_excuses_a_late_client_only_as_far_as_its_lag_goes`.

**Cost.** Each of the two tests waits up to half a minute more.

**The same mistake elsewhere.** Independent testing of the fix (model-run) showed that an overrun of a millisecond also excused a fault that never began. That now has the same bound:
see `test_a_short_overrun_excuses_no_fault_that_never_began`. A fault that begins or ends late, and a node that restarts late, still have none, since no bound was shown to hold on a busy host.
`tests/known_issues/test_lenient_check.py` shows that.
