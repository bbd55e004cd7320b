# A stopped step process failed its job, and a plug-in was blamed

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed (W7).** One station's step process was stopped by a signal. Its job failed six hours later, because "the plug-in for
cloud_mask" was still running, though that operation is built in and two other stations were idle.

**Found by.** The review at `3e71279`.

**Cause.** Nothing watched those processes. The station itself was well, and reported the step as running.

**Fix.** A process that has a step must answer a ping, or be computing. After a second without either it is sent SIGCONT, and after
ten it is killed, which restarts the station as the death of such a process always has. A time limit for built-in steps would have been
simpler, but would kill a large step on a slow host each time that it was tried. A plug-in's monitor is likewise woken each second. The
reason for a step that outlasts its job no longer calls a built-in operation a plug-in.

**Test.** `tests/runtime/node/test_step_processes.py`.

**Cost.** Four pings a second to each process that has a step. A process that is stuck costs a restart of its station.
