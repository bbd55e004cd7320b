# A control bundle could be replayed after a restart

**How it showed** (K49). A satellite that had restarted, or a new leader, took a bundle of the last six hours once more. No harm from that is known.

**Found by.** A review of the code and its documents (model-run).

**Cause.** What had been accepted was kept only in memory.

**Fix.** A reader accepts no bundle that was sent before it began. A note on its disk would not do, since the disk may be old or empty.

**What is left.** If the sender's clock is further ahead than the bundle's way and the restart take together, the bundle seems to be from after the
restart. `tests/known_issues/test_security.py` shows that.

**Test.** `test_a_satellite_takes_no_control_bundle_twice` and the next test in `tests/simulation/test_signatures.py`.

**Cost.** Commands and telemetry that are on their way at a restart or a change of leader are lost, as messages may be anyway. A simulation signs
nothing, so 100 seeds of the swarm were played with keys, with and without the rule. All kept every promise, and eight jobs failed either way. With
the rule 282 of 2,719 admitted jobs were late, and without it 220 of 2,666. The first 40 seeds had equal totals, and most of the difference is seed
1458000051, which admitted 65 more jobs and had 49 more late. Why it did was not traced.
