# A sequencer under load lost its term, and its successor stayed behind

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**Found by** [the runs at ten times Kestrel](../ten-times-on-real-processes.md), as K30 and K32.

**How it showed.** At the peak, a sequencer lost its term with no fault, and no successor worked off the backlog.

**Cause.** Those runs were not traced. We have since found three ways in which mere slowness ends a term or makes work: [two limits on etcd](slow-disks-stopped-ground-control.md),
and [a lag that looked like silence](a-lag-looked-like-silence.md). A backlog also fed itself through [clients' tries](../an-overloaded-sequencer.md) and [confirmations](confirmations-were-never-fresh.md).

**Fix and tests.** Those pages have them, with their costs.

**What a small fleet does now.** We ran the small example fleet as a cluster on one machine at speed 120, with 16 clients that tried until they were answered.
For 80 s, `strace` added 6 ms to each read and write of all five sites' main threads. The leader was killed halfway. This is one run, which `overfly check` did not judge.

| in each 10 s | admitted | delivered | under way |
|---|--:|--:|--:|
| before | 48 | 33 | 15 |
| starved | 0 to 6 | 0 to 9 | 1 to 14 |
| afterwards | 62 and 64 | 51 and 60 | 17 and 21 |

The other tries got 503. No job failed, every job ended, and the only election followed the kill.

**What remains.** We did not make that run on the earlier code, and did not repeat the runs at ten times Kestrel or [at speed 1000](../weeks-and-months.md). So it is not shown that those are mended.
