# A job ran into a second cut that could be foreseen

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** simulated jobs of slow steps, as what was left of [the slots after a cut](../slots-after-a-cut.md). It was K51.

**How it showed.** A job of three steps, each four times as slow as declared, failed on an idle fleet (P0.4). Its last step was cut short 12 s before its end.

**Cause.** A cut shows only the least that a step takes, so the repair booked 3.89 times the declared times. The first step then ran to its end and showed the true figure, an hour before the next began. Nothing used it.

**Fix.** When a step that was cut short has ended, the slots ahead are held against its time. If one is too short, and the job is late and could not outlast another cut, all that has not begun is planned afresh.
That may move it to a satellite with a full battery. The old plan stays if there is none with such slots, and no search for a sooner plan takes them from a late job.

**Test.** `test_an_idle_fleet_delivers_a_job_of_three_long_steps_that_a_battery_cuts_short`.

**Cost.** One more request to a planner for such a step. Nothing stored or sent has changed.

**What is left.** Of 32 other slow jobs that were drawn and admitted, the same two fail with the fix and without. One fails without cuts too.
The other has a later step that is slower than its first, and no longer slots were found in the time left: `test_an_idle_fleet_delivers_a_job_whose_later_step_is_slower_than_the_one_that_was_cut_short`. Whether any plan could save it is not known.
