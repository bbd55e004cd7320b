# The check took a change that cost a job nothing as its excuse

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**How it showed.** By reading. No run was known to have passed in this way.

**Cause.** After a node had lost any of its hardware, the check accepted every `orbit_changed` about it from a job whose plan had that node. So a slower camera excused a job that only relayed there.
And the event log had no word of a denial's withdrawal, so a `pass_denied` was accepted for as long as the record lasted.

**Fix.** What the job lost must need the hardware that the node lost, after the change and within the plan. For a narrower camera, the target must have gone out of view.
The leader logs `denial_withdrawn`, and a denial excuses only a setback that was noticed, or a pass that began, while it stood.

**What is left.** A leader that dies between saving a withdrawal and logging it leaves no such event. The check then takes that denial to stand.

**Tests.** `tests/audit/test_orbit_changes.py` and `tests/audit/test_denials.py`.
