# A control bundle could be replayed after a restart

**How it showed** (K49). A satellite that had restarted, or a new leader, took a bundle of the last six hours once more. No harm from that is known.

**Found by.** A review of the code and its documents (model-run).

**Cause.** What had been accepted was kept only in memory.

**The first fix.** A reader accepted no bundle that was sent before it began. That compared two hosts' clocks, so a sender that was ahead could
still be replayed. It also dropped every honest bundle that was on its way during a restart or a change of leader.

**Fix.** A satellite has each signature on its disk before it obeys, and forgets it once it is six hours old by both ends' clocks. A leader notes in the
records how far it has read each satellite's telemetry, by that satellite's own times. The note goes with its next batch of writes, or within half a second.

A satellite that starts on an empty or salvaged disk knows that it has forgotten, and keeps to the first rule. Without that, an erase let a replay through again.

**What is left.** A satellite whose disk is rolled back can take a command once more, which the first fix prevented. So can an erased one, if the sender's
clock is further ahead than the restart takes. And a leader can take
the telemetry of its predecessor's last half second, if that led to no saved plan. Such a reader is in the same state whether the bundle had been delivered or
is only late. So any rule either takes the replay or drops the honest bundle. We take it, as every simulation does, since those sign nothing.
`tests/known_issues/test_security.py` shows the satellite's case.

**Tests.** `test_a_satellite_takes_no_control_bundle_twice` and those after it in `tests/simulation/test_signatures.py`.

**Cost.** A satellite syncs its disk once for each command. The records have one small key for each satellite. The first 100 seeds of all families of the
swarm were played with keys:

| rule | admitted | late | failed |
|---|--:|--:|--:|
| by the clocks | 3,422 | 312 | 13 |
| by what is durable | 3,411 | 283 | 14 |

That was before an emptied satellite kept to the first rule. In that run, seed 200000093 left a piece on too many satellites for over three hours. Its copies grew
to 13 during 14 elections, fell to five, and stayed at five or six for two more hours. The new rule had dropped two overtaken messages, over an hour
before that. A later trace showed that none of the five was surplus: three were keepers, one was to read the piece,
and one had a fragment of it, whose rest the plan was bringing. The swarm's bound counts such a fragment as a copy, though its room is booked. With later code the seed takes another course, and passes.
