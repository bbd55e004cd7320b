# A burn that was called off was flown

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 6.

**How it showed.** A newer OEM called off two burns, and the satellite was still 634 km off between them.

**Cause.** Only drafts could be replaced, and a burn became a version three hours ahead.

**Fix.** [Each satellite has its own timeline](../satellite-timelines.md). A version replaces all of a satellite's timeline from its start on.

**Tests.** `test_burns_that_are_called_off_are_not_flown`.

**Cost.** None.
