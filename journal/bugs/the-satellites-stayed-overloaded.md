# After a short trouble, the satellites' hosts stayed overloaded

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed.** A day of Kestrel on twelve machines, at speed 40, delivered 2,671 jobs of 9,000 and failed 1,278. Its hosts used a third of their cores until a few short power cuts,
and then stayed full for seven mission hours with admission shut. Eighty satellites on one core did the same after 40 s of busy neighbours, with no fault at all.

**Found by.** Independent testing on many machines (model-run), and then on one.

**Cause.** Nodes that were only late were treated as nodes that had failed, and each answer to a failure made them later still.
A late handshake was a missed contact. A repair blamed every node that the late part depended on, and a satellite made a spare of all that it shared with a blamed node.
Spares put each job on more satellites, which ground control then told of losses job by job. Only admission stopped when the hosts were slow, and it opened again all at once.

A station also hung up on any caller whose handshake took over 20 s. So the slower the satellites were, the fewer could tell ground control of it.

**Fix.** [Late is not lost](../late-is-not-lost.md) has the design, the options and the figures.

**Tests.**

| what | where |
|---|---|
| the messages, spares and repairs of a fleet that lags, by counts | `tests/simulation/test_late_is_not_lost.py` |
| a radio's patience, and its end | the four tests after `stall_thrice`, in `tests/runtime/radio/test_radio.py` |
| one search for each destination, and the patience of routing | the last two tests of `tests/dtn/test_forwarding.py` |
| blame makes no spare, and a stated loss does | `test_a_relay_leaves_a_spare_of_what_may_be_alone_for_long`, and `tests/ground/jobs/test_slow_satellites.py` |
| one message for all of a satellite's jobs | `tests/ground/test_bulletins.py` |
| the rate of plans afterwards | `tests/ground/test_throttle.py` |

**Left open.** Hosts that stay far too slow until four hours past a job's deadline still fail it, since such a job must be given up by then: `tests/known_issues/test_slow_hosts.py`.
