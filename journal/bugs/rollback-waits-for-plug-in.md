# A run never ended if a station ran a plug-in when its disk was copied

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed (C33).** With a `rollback` of a station that was running a plug-in, `overfly run` hung with its clock stopped.

**Found by.** The review at `3e71279`.

**Cause.** The injector stops the station's process group, and waited for all of the station's descendants to stop. A plug-in's monitor
has a group of its own, and never stops.

**Fix.** It waits only for the processes of that group. No other writes to the station's disk.

**Test.** `tests/runtime/host/test_injector.py`.

**Cost.** None.
