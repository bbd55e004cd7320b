# `--purchases` bought a station that `--base` had added

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** The study stopped because a name was used twice, or put a second station on the same spot.

**Found by.** Independent testing of products (model-run).

**Cause.** The places were chosen from the fleet file as it is on the disk.

**Fix.** They are chosen from the baseline, with all of its changes.

**Test.** `test_a_station_of_the_base_is_not_bought_again`.
