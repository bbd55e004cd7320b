# A new leader takes a released input for lost

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**Found by.** The swarm, in seed 10000003000177. Release 0.3.0 fails it too. It is open.

**How it shows.** Two minutes after a change of leader, a job that no fault had touched is named in `plan_broken`, and one of its tiles is captured again. Nothing is lost.

**Cause.** One satellite had sent a step's output to another, which had made and saved the product half an hour earlier. The first had then released that output. The new leader heard from the first satellite, but not yet from the second. `Timetable._follow_transfer` asks whether the source has the pieces, and the source's report no longer lists them. So the transfer counts as never supplied, and the product as never made.

**What would fix it.** A report that lacks an output does not say whether it was lost or released. The satellite should state which outputs it has handed over. Guessing that from the time of its report would hide real losses.
