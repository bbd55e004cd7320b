# A repeat of the last outage

**Mechanism.** Schedules and outages. **Harm.** Wrong answer.

**How it showed.** A repeat of the 1,000th planned outage got 409, though that outage was planned and the call is safe to repeat.

**Found by.** A tester of the operator's tools, reading the code.

**Cause.** The limit counted the outage that the request replaces.

**Fix.** It counts only the others.

**Test.** `test_the_last_outage_that_there_is_room_for_can_be_announced_again`.

**Cost.** None.
