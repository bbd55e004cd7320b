# A job that took a detour had no setback in its record

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** The console's filter "Set back" lacked such a job for an analyst.

**Found by.** Independent testing of the console (model-run).

**Cause.** The record had only the failures that ground control had logged, and a satellite takes a detour by itself.

**Fix.** The record of an ended job gives its last detour round a failed contact, if it has no other setback.

**Test.** `tests/simulation/test_detours.py`.

**What remains.** The record of a job that is under way lacks it. A new leader reads that field to know whether it must still log a failure, so a detour there could keep a late job from being named.
