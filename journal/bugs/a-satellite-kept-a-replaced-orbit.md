# A satellite kept an orbit that the upgrade's stop had replaced

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** a review of the code (model-run).

**How it showed.** The stop that upgraded a fleet gave a satellite elements half an orbit away. It started after the leader, and then routed by its old orbit for ever, and never caught up with ground control.

**Cause.** An earlier release's disk does not show that the file's elements are new, so the satellite carried its old orbit over. Ground control had nothing to carry over, and said so.
But a node gave up a version only if it had had it before the leader's term began.

**Fix.** A version that a satellite has made itself goes as soon as ground control says that it has none.

**Tests.** `test_a_satellite_whose_elements_change_much_in_the_upgrades_stop_is_reached`. One of its four cases failed before.

**Cost.** None is known.
