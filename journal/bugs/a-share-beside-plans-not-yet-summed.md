# A share beside plans that were not yet summed

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

A test sent the same 60 jobs to an old leader and to a new one, and expected equal counts. It got 26 and 25.

**That difference was no fault.** A share falls by the moment as captures pass. The last check came 60 ms sooner under the new leader, and found 20.01% where the other found just under the limit.

The test now compares the two leaders' verdicts for the same 320 start times, exactly. **That found a fault which the counts had missed.** Before a check, a new leader summed only the asker's own plans,
so everybody else's time counted as free. A check now sums all that are left, in turns of the loop. The first analyst to ask after a change of leader waits for that, and the wait was not measured.
