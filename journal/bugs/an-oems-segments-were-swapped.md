# An OEM's segments were swapped

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 4.

**How it showed.** A satellite without crosslinks ended up 512 km from its ephemeris, in the orbit from before its burn.

**Cause.** The first segment waited for the satellite's next pass, and was then sorted after the burn.

**Fix.** [Each satellite has its own timeline](../satellite-timelines.md). An orbit that has had to wait until after a manoeuvre is dropped.

**Tests.** `test_an_orbit_that_waits_for_a_pass_does_not_outlast_the_burn_after_it`.

**Cost.** Until such a burn the satellite keeps its old orbit.
