# A counter-offer was refused when it was taken at once

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed.** On a busy fleet, 8 of 177 offers were refused though nothing had changed.

**Found by.** Independent testing of the order desk (model-run), on real processes.

**Cause.** An offer came from a late plan, a sketch or the cameras' queues. The search depends on the deadline, and none was made with the offered one.

**Fix.** That estimate is now a guess, with which the job is planned. If that fails, its refusal gives the next guess, up to four in all. Without a plan there is no offer.

**Cost.** On the tutorial's fleet, with four seeds of 120 hasty jobs, 453 were refused. Before, 415 got an offer and 22 of those were false. Now 406 get one, and none is false. An offer adds 47 ms to a refusal of about 100 ms, where it added 4. Each figure is from one run.

**What is left.** An offer may not be the earliest, since the search is bounded. The parts in an order's dry run get the estimate alone.

**Test.** `tests/planning/test_true_offers.py`.
