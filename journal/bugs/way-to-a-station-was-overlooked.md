# A job was refused, as the way to a station was overlooked

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed.** One step was far too slow for any satellite. An idle fleet refused the job, since "too few satellites pass over its targets before the deadline".
With a station *avoided*, the same job was admitted, with over six minutes to spare.

**Found by.** Its mender, who planned 386 such jobs with each of four stations avoided and with none. Three were refused in this way.

**Cause.** The estimate for offloading a tile stopped after 12 satellites, once it had any route to the station. That route could wait an hour for a pass, while a further relay
had one at once. The overflight then ranked too low to be tried.

**Fix.** Where stations can process, the thorough tiers look among 64 satellites. The quick tier, and fleets without `[ground]`, plan as before.

**Test.** `test_a_job_is_admitted_if_its_tiles_reach_a_station_in_time_only_by_distant_relays`.

**Cost.** Nine refusals on `kestrel-ground.toml` took a mean of 0.95 s to plan, against 0.92, in one run each way. The search is still bounded, so it does not prove that a refused job has no plan.
