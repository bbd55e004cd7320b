# Bundles that were made anew changed a cluster's clock

**Mechanism.** Clocks. **Harm.** Lost data.

**How it showed.** The bundles of a cluster made with `--start-in` were lost. The operator made new ones and gave them the old `id`, as the hosts' refusal said. Mission time then stood still for as long
as the cluster had run before, and `overfly cluster update` refused the old `starts`.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** Only the bundles knew `speed` and `starts`, so a host could neither notice another clock nor say which was its own.

**Fix.** A host's status has the clock, and the host refuses a bundle with another and says what to write. `overfly cluster update` takes another clock together with another `id`.

**Test.** `test_bundles_that_were_lost_and_made_anew_get_the_cluster_s_clock_as_the_refusal_says`.

**Cost.** One more field in `status.json`. A folder that only an earlier version has run in does not know its clock.
