# A plug-in with a counter was told that it needs near infrared

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** A plug-in that read only colours, and drew from a generator that its module had seeded, failed on a scene of three bands.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** Its runs share one process, so they differed whatever the stand-in was.

**Fix.** If it also differs from itself on the same input, its package is imported anew before each run. If it still does, the error says that. A fork for each run was not possible, since a plug-in's process may not fork.

**Test.** `test_a_plug_ins_state_is_not_taken_for_a_need_of_near_infrared`.
