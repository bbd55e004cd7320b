# A control bundle could be replayed after a restart

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (K49). A satellite that had restarted, or a new leader, took a bundle of the last six hours once more. No harm from that is known.

**Found by.** A review of the code and its documents (model-run).

**Cause.** What had been accepted was kept only in memory.

**The first fix.** A reader accepted no bundle that was sent before it began. That compared two hosts' clocks, so a sender that was ahead could
still be replayed. It also dropped every honest bundle that was on its way during a restart or a change of leader.

**The second fix** replaced that rule by memory. A satellite has each signature on its disk before it obeys, and forgets it once it is six hours old by both
ends' clocks. A leader notes in the records how far it has read each satellite's telemetry, by that satellite's own times. The note goes with its next batch
of writes, or within half a second. This let two replays through that the first rule had stopped: to a satellite whose disk was rolled back, and of the
telemetry of a leader's last half second to its successor.

**Fix.** Both rules hold together. A satellite on an old disk is in the same state whether a bundle was delivered or is only late, so any rule either takes
the replay or drops the honest bundle. We drop it, since its sender repeats it anyway. A leader could instead write its note before it acts. That was not
tried, since all telemetry would then wait for the records, and a slow disk would get healthy satellites blamed.

Word of the fleet's versions is exempt from the first rule. It orders nothing, and an old disk has to hear it again anyway. With it dropped, a satellite that
restarted before the pass for its large move heard only 135 s into that pass, which a short one would not allow.

**What is left** takes two faults: a reader whose memory is incomplete, and a sender whose clock is further ahead than the restart or the election takes.
`tests/known_issues/test_security.py` shows both cases.

**Tests.** `test_a_satellite_takes_no_control_bundle_twice` and those after it in `tests/simulation/test_signatures.py`.

**Cost.** A command or telemetry that is on its way during its reader's restart or a change of leader is lost. A satellite syncs its disk once for each command. The records have one small key for each satellite. At the second fix, the first 100 seeds of all families of the
swarm were played with keys:

| rule | admitted | late | failed |
|---|--:|--:|--:|
| by the clocks | 3,422 | 312 | 13 |
| by what is durable | 3,411 | 283 | 14 |

In the run by what is durable, seed 200000093 left a piece on too many satellites for over three hours. Its copies grew
to 13 during 14 elections, fell to five, and stayed at five or six for two more hours. The new rule had dropped two overtaken messages, over an hour
before that. A later trace showed that none of the five was surplus: three were keepers, one was to read the piece,
and one had a fragment of it, whose rest the plan was bringing. The swarm's bound counts such a fragment as a copy, though its room is booked. With later code the seed takes another course, and passes.

With both rules, and before the exemption, the first 63 seeds were played with keys again, against the second fix alone. None broke a rule. Of about 1,900 jobs,
146 were late against 135, and 1 failed against 1.
