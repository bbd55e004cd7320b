# A chain of plug-ins, each within its `size_limit`, made an output that no other node took

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed.** Two plug-ins in a row each returned 3.9 times their declared size. No radio took the piece of 89 MB, so the job hung, contacts were dropped, and healthy peers were blamed.
With more and smaller pieces the output travelled, and the job failed at the step that read it, with a reason about that step's figures.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** `size_limit` is judged against a step's real inputs, so it multiplies along a chain. The check of an output allowed a satellite eight times what a radio takes, and ignored what a step or a station takes.

**Fix.** A step fails at once if its output is more than a radio would carry or another step would read. The reason gives both sizes and the remedy, and `docs/extending.md` has the bounds.

**Test.** `test_plug_ins_whose_growth_adds_up_to_too_much_fail_their_job_at_the_step_that_outgrows_it`.

**Cost.** Such an output failed its job even if it would have stayed on its satellite, which was [the next bug](output-that-stayed-failed-its-job.md). Several outputs that are each within the bound can still be too much together for a step on another node, since that bound guards its memory.
