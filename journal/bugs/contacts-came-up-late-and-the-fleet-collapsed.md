# A cluster's contacts came up late, and it collapsed at the day's peak

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed.** Kestrel on twelve machines, at speed 40, fell behind at its peak with no fault. It stored over a hundred pieces for each capture, and admitted nothing for hours.

**Found by.** [A day on twelve machines](../a-day-on-twelve-machines.md) (model-run).

**Cause.** Each host made some 80 handshakes at one moment, so most contacts came up 5 to 10 s late, with a guard of 1 s. Plans broke, and so did their repairs, which spread each job over ever more holders.
The bound on the jobs under way waited for satellites to be slow, which came over two hours later.

**Fix.** A call in TLS begins earlier. A cluster's guards grow with the lag that its satellites measure. The bound also begins once hosts lag and many plans break.
[The journal](../the-collapse-at-the-peak.md) has the measurements, the wrong guesses and what is left.

**Tests.** `tests/simulation/test_late_contacts.py`, `test_a_handshake_in_tls_begins_a_fifth_of_a_wall_second_early` and `test_hosts_that_lag_bring_a_bound_before_any_is_slow_if_many_plans_break`.

**Cost.** While a cluster lags, its plans use less of each contact.
