# A new leader takes a released input for lost

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**Found by.** The swarm, in seed 10000003000177. Release 0.3.0 fails it too.

**How it showed.** Two minutes after a change of leader, a job that no fault had touched is named in `plan_broken`, and one of its tiles is captured again. Nothing is lost.

**Cause.** One satellite had sent a step's output to another, which had made and saved the product half an hour earlier. The first had then released that output. The new leader heard from the first satellite, but not yet from the second. `Timetable._follow_transfer` asks whether the source has the pieces, and the source's report no longer lists them. So the transfer counts as never supplied, and the product as never made.

**Fix.** A report states the pieces that its satellite has sent by a planned transfer, and then deleted on an order. The timetable follows such a transfer until the receiving satellite has reported. After that it does not, since the receiver may have released the input too, and the transfer would seem never to have come. Guessing from the time of a report would have hidden real losses.

**Test.** `test_handed_over.py`, which gives the order by hand, and `test_a_new_leader_takes_an_input_for_lost_only_if_it_was_not_handed_over`. The seed had drifted, and passed before the fix.
