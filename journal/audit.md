# The check

**The problem.** `overfly check` is worth something only if it can disagree with the nodes. So it was written from the
contract without reading their logic, has its own geometry on SGP4, and an import rule keeps it so. It must also take a
day's record in about a minute, and a small one in well under a second, since every simulated seed is checked.

## Where the contract leaves room

| question | the reading taken |
|---|---|
| What is saved? | What really had two holders. A node's `saved` is checked against that. |
| When has word of a loss arrived? | Once the releasing node has logged a `failure` about the lost holder, or has taken in an order from a repair that was about it, or at a station after an hour. |
| How soon is a second copy made again? | Within 3 hours, not counting time when the survivor or ground control is out, if the survivor had 3 contacts. |
| "Saved if this one was" | `superseded` of an output that has two holders right then needs another saved attempt. |
| Two ground sites | Any two stations, so that a fleet with one control site can comply. |
| The start of a key that was refused first | The first submission of the line that was admitted. |
| A capture or step logged late | It counts as done when its duration was up. Only too little time is wrong. |
| An overrun | Any during a job's life excuses its lateness. None excuses a failure. |

A record does not show who relayed an order, which contact a miss struck, or which way `control_mb` went. Those rules
are checked in the weakest form that a record allows.

## Speed

Measured once, on a made-up day with the real contact plan (3.3 million events, 243,000 contacts, 9,000 products), on
32 cores with a load average over 100: 72 s, and 1.25 GB in the main process.

| part | s |
|---|---|
| reading, with names interned | 12.0 |
| geometry of every contact, sampled every 20 s | 5.3 |
| whether each order could have arrived | 2.6 |
| replaying holdings, job by job | 21.8 |
| captures' looks and fitting pieces into contacts | 6.0 |
| making every product again, in a process pool | 18.3 |

The obvious way to check orders is an earliest-arrival search for each job. It was not built: one sweep over the
contacts, which carries the latest time that word can have left the ground, answers for all jobs at once.

Simulated runs of 25 jobs on the small fleet take 0.15 to 0.63 s each on the same busy host, imports aside.

## Does it bite, and only when it should?

The tests break a hand-written record in one place for each rule, and require that rule and no unexpected other.

40 simulated runs with all eight kinds of fault (16 with up to 50 faults, 24 with about 300) raised nothing. That was
suspicious, so one of the harsh records was spoiled in bulk:

| change | among the violations |
|---|---|
| no `failure` events | 8 failed and 2 late jobs unexplained |
| no `kept` events | 69 pieces not durable |
| every `released` 5 s earlier | 107 times fewer than two holders |
| every `saved` 5 s earlier | 65 false |
| every `ordered` 30 s earlier | 11 ahead of any contact |
| every `computed` 3 s earlier | 181 steps too quick |
| every `delivered` 5 s earlier | 13 products not yet at two sites |
