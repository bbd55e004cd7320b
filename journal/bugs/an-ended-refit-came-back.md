# A change of hardware that a stop had ended came back

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** After two refits and two stops, twelve satellites had no cameras, although the last refit and the fleet file both gave them one.

**Cause.** Nothing recorded that a stop had ended a refit. Each refit counted whenever the file had the hardware that it had been made for.

**Fix.** A refit that has ended takes all earlier ones of its node with it. The first leader after such a stop also makes a version that ties those nodes to the new file.
It does the same for the refits of earlier releases, which do not say for which file they were made.

**Tests.** The three tests whose names begin with `test_a_refit` in `tests/simulation/test_fleet_files.py`.

**Cost.** Such a stop makes one version, and so does the upgrade of a fleet that has been refitted.

A stop that is also the upgrade needed [another fix](a-stop-went-unnoticed.md).
