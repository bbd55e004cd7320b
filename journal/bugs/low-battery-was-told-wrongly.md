# A low battery's cause was left out, or told wrongly

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A step that was cut short by a satellite that was unsure of its charge had a `battery_low` with an empty `detail`.
And a host's first start after the epoch was told as a restart or a lost gauge.

**Found by.** A tester of an earlier fix, by reading. Both were then shown on the satellite's bench.

**Cause.** Only a task that was refused before it began was given the detail. A satellite that finds no gauge cannot know whether it ever had one, but its words left that out.

**Fix.** A step that is cut short has the same detail, which now allows for a first start.

**Tests.** `test_a_step_that_is_cut_short_says_why_its_satellite_is_unsure_of_its_charge`, `test_a_satellite_without_a_gauge_allows_that_this_is_its_first_start`.

**Cost.** None.
