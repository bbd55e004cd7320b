# `status` said that nothing binds while the processors of the stations were full

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** Jobs were refused for processors, whose use stood at 0%.

**Found by.** Independent testing of products (model-run).

**Cause.** Only satellites were counted, and the lines between stations were no kind at all. The report of a run divided the steps of all nodes by the number of satellites.

**Fix.** The processors of the stations count, and lines are a kind. The busiest tenth is taken among the satellites and among the stations apart, since a few full stations would vanish in a tenth of 480 satellites.

**Test.** `test_what_is_full_at_the_stations_binds_though_all_satellites_are_idle`.
