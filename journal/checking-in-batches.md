# Checking a record in batches

**The problem.** The check read every event into objects, and then forked seven groups of rules. Reading an object changes its count of references, so each group came to have its own copy.
That was 7.8 GB for a Kestrel day in daylight. Four of the groups also traced every output, each for itself.

**The design.** Files are read side by side, and each job's events are kept encoded, as bytes that forked processes share. Batches of 200 jobs then get all the rules that are about one job.
What the rules across jobs need comes back pickled, and divided by link or node, so that those run side by side too. `overfly report` uses the same batches.

| | CPU, s | memory, GB |
|---|--:|--:|
| that Kestrel day, before (under a profiler) | 178 | 7.8 |
| after | 150 | 2.9 |
| a made-up record of 89,530 jobs, 3.7 million contacts and 3.4 GB: `check` (under a profiler) | 1,682 | 17.2 |
| ... `report` | 466 | 15.2 |
| ... `explain` | 43 | 1.7 |

All had six processes on a busy host. The large record is 35 copies of a slice at ten times, so it breaks the world's rules, and shows only the cost. Contacts were made smaller after these runs.
Over a third of the check is making every product again. Its first process works alone for about a minute.

Two sound records gave the same figures as before, and one with two files of events deleted gave the same 7,028 violations, by the count of each rule. A capture that breaks both a rule of its exposure and
another one now counts twice.

## The console

We gave it the answers of a simulated leader of 4,800 satellites, and 20,000 made-up jobs. Headless Chromium drew 30 frames a second. The dots hid the nodes that were down, and the count of deliveries did not say
that it covers only the newest 20,000 jobs. Both are mended. An overview has 140 kB, and its load takes the sequencer 37 ms. Ten minutes of the sky have 1.7 MB.
