# Pauses

A pause suspends a step and spoils a capture, and nobody tells the satellite. It first told one by its timers: a task
ran in slices of 15 s, and a slice that ended late had been frozen. A pause that fell within a slice, or within the
lateness that a busy host must be allowed, was missed: under 16 s in a simulated step, and under 45 s on real
processes at speed 120. The step then ended too soon.

To see it, `examples/small.toml` ran 80 jobs at speed 120, with each of its 40 satellites paused for 1 to 25 s about
every five minutes: 720 pauses.

| how a satellite finds out | steps that ended too soon, of about 406 | captures wrongly kept, of 146 |
|---|---|---|
| slices | 72 | 5 |
| a handler for SIGCONT | 1 | 0 |
| SIGCONT blocked, and asked for after each gap in reading the clock (two runs) | 0 | 0 |

**The handler was a wrong guess.** It took the time since the latest reading of the clock as lost, on the argument
that Python runs a handler before any more of the stopped code. But a satellite has five threads, and if another gets
the signal, the loop can read the clock first. A blocked signal is pending before any thread runs again. Asking
takes 0.9 µs, and is done only after a gap of a millisecond.

- A task now has one timer, and not one for each 15 s. In a simulation a capture had 38.
- An overrun sends no signal, so it spoils less than before: only a gap of 0.75 s of wall time does, where a timer
  that was 0.25 s late did. That rule is kept for a machine that is frozen whole.
- The injector used to stop a satellite to copy its disk for a rollback. That would now spoil a capture with no fault
  to show for it, so it reads the disk through SQLite while the node runs.
- Honest steps are later. In the runs above 75 to 80 plans broke, against 12. The p95 wait was 48 min, against 51.
