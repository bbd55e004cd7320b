# Plug-ins in a child process

## The problem

At `1170729` a plug-in ran inside the satellite's process. Three jobs whose operation hung froze 30 of 40 satellites,
since each repair sent the step to another, and one that segfaulted crashed 27. `simulate` hung in the same way.

## Options

The figures are from a 32-core machine that was busy with other work, so they are upper bounds.

| option | cost | |
|---|---|---|
| a thread with a timeout | not tried | it cannot be killed, and a crash takes the process |
| a new interpreter for each step | 4.1 s to import and load the kernels, and 67 MB of its own | that is 490 mission seconds at speed 120 |
| a lasting worker for each satellite | not tried | a leak or a stray thread of one job's step would fail another's |
| **a fork for each step** | 75 ms a step | chosen: nothing is copied, and no state outlives the step |

Simulating 60 jobs on the small fleet took 10.1 s with a built-in mask, and 18.3 s with a plug-in in its place in 170
steps. Built-in operations stay in process, so fleets without plug-ins pay nothing.

## Choices

- **A monitor between the satellite and the plug-in.** It adopts orphans, so it finds and ends whatever the plug-in started,
  and the satellite's loop only waits for one descriptor.
- **A process group for each plug-in.** At first all stayed in the satellite's group, which faults strike. But a shell's
  `trap 'kill 0' EXIT` then killed the satellite, and each repair sent the step to another: three jobs, 27 crashes. Now the
  monitor passes faults on, so a pause reaches the plug-in up to a tenth of a second late. Filtering the plug-in's signals
  with seccomp would have kept one group, but needs a table of system calls for each kind of processor, and was not tried.
- **Time is processor time plus time asleep.** A wall-clock limit blames a plug-in for a pause or a busy host, and a limit on
  processor time never catches one that sleeps. With a limit of 2 s, a function that computes for 1 s took 16.8 s on a core
  shared with three spinning processes, and was not stopped.
- **Memory is resident memory.** A limit on address space counts thread stacks and BLAS buffers that are never touched,
  which grow with the host's cores. The price is that a plug-in can exceed its limit for a tenth of a second.
- **A step that overruns gives up the processor.** The satellite reports it as still running, so ground control plans
  around it and does not run it elsewhere. That needed no new message.
- **The result is checked in the child,** its geometry too. A grid with a NaN in it would otherwise pass, and raise in the
  next built-in step, inside a satellite.
- **The simulator waits at the step's end,** not at its start, so that steps on different satellites use several cores.
- **A plug-in declares what it `yields`.** A built-in step that met detections could only raise, and the check excuses no failure of a built-in.
  With the kind in the fleet file, such a job is invalid when it is submitted.
- **A result is kept at its own size, up to 1.25 times what was declared.** It used to be resampled if it was the product, and four times
  and a million pixels more were let through. What was declared is the larger of the size asked for and `output_ratio` times the real inputs, since in a
  world that varies an honest plug-in may be asked for less than it makes.

## What it showed

On real processes at speed 120, with 60 jobs, 242 pauses and reboots, and the default limits: the four jobs whose plug-in
slept, spun or segfaulted failed with that reason, the other 56 were delivered on time, and every promise held. The three
that hung were planned again 12 to 22 times before they failed, since the ground cannot tell a hung step from a slow one.

That was because each report moved the step's expected end. It now stays until it has passed, and then doubles. In a simulation
of a two-hour hang, that took the job from 67 new plans to 7. A hang of a day, as a time limit allows at a high speed,
ended with a reason that did not name the step, which the check refused. The satellite now fails such a plug-in an hour before
ground control would give the job up.

A wrong guess: the monitor first counted only its own waits as time asleep. Looking for descendants reads all of `/proc`,
so on a busy host a limit of 10 s took 14 to 16. It now counts the whole of each tick, up to 0.3 s.
