# `admission_held_up` named jobs that had never waited

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

## The problem

A job's time counts from its client's first try, and a try that a fault has lost leaves no trace. So after any fault of a control site, the leader assumed the
longest wait that was possible. A job with a deadline of 2,500 s that came 1,500 s after a reboot of 20 s was named for a setback that it never had.

## The options

| option | why not |
|---|---|
| The client states a time of day | Its clock is not the fleet's. A duration needs no clock. |
| The stated wait moves the job's start | A second of latency costs more the slower a job is, so a liar would get a better plan. It could also falsify the waits in the metrics. |
| Refuse a silent client's job unless it meets the earliest deadline that is possible | No event would be false, but under repeated faults that time goes back without limit, and every such job would be refused. |
| Drop the guess for silent clients | Their jobs could be late with no event, which breaks promise 5. |

## What was built

A client sends `Overfly-Waited` with the seconds since its first try, and that replaces the guess. No time in the job's record changes. The part of the wait that the
sites' faults can explain is handled as the guess was. For the rest, the first plan must deliver so much sooner, so to overstate a wait is only to ask for a shorter deadline.

A site that is so crowded that it turns tries away by itself says for how long. A silent client is then taken to have waited that long, up to 20 s of wall time, which shortens its deadline in the same way.

The clients of runs and simulations now send the header. With that switched off, 40 swarm seeds still kept every promise.

## What it cost

None of the guessing could be deleted. Each part of `network/first_try.py` either keeps promise 5 for a silent client or narrows its guess, and the guess is also the bound on what a stated wait may blame on a fault.
A silent client can still be named for a wait that it never had.
