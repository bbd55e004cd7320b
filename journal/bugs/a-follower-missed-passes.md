# A follower of the schedules missed passes

**Mechanism.** Schedules and outages. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 10.

**How it showed.** A denial came between two pages, and was withdrawn before the next call. The client then lacked 19 passes.

**Cause.** A cursor had a hash of the denials that stood, so a withdrawal made an old cursor current again.

**Fix.** The cursor has the count of the changes of the denials, which never goes back within a term.

**Tests.** `test_a_follower_gets_back_the_passes_that_were_denied_between_two_of_its_pages`.

**Cost.** None.
