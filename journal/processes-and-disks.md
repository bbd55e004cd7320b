# Processes and disks

At speed 120 a stall of 40 ms is 5 mission seconds, which is all that the guards allow. So the questions were how
long a sync takes when 494 processes do it at once, and what to do when the host falls behind anyway. All figures
are from one 32-core virtual machine with ext4. Other work was running on it except where it says idle.

## Syncing inline

A core calls `sync()` from its loop, 1,500 to 4,000 times a second over the fleet. 494 processes each stored 2.5 KB
and deleted an older row at random times, on the idle machine. Milliseconds per commit:

| variant | 3,000/s: p50 / p99 / max | 10,000/s: p50 / p99 / max |
|---|---|---|
| SQLite, WAL, `synchronous=FULL` | 0.79 / 1.8 / 10 | 2.8 / 23 / 35 |
| with exclusive locking | 0.73 / 1.7 / 4 | 1.2 / 4.0 / 8 |
| and a pre-grown log, reused every 128 pages | 0.49 / 1.8 / 8 | 0.70 / 16 / 39 |
| no SQLite: `pwrite` and `fdatasync` in a pre-grown file | 0.26 / 0.8 / 6 | |

We expected to need a writer thread or a log of our own. At the real rate nothing comes near 40 ms, so the sync
stays inline and the database plain, with a checkpoint every megabyte so that the log is soon reused.
Exclusive locking has the better tail at three times the rate (one run each), but it would hide the disk from outside.
As it is, the injector flips bytes in the real database, and a run sees that stores are empty by looking at them.
With a load average near 65, the finished disk gave 1.4 / 13 / 45 ms at 3,000/s (`benchmarks/disk_sync.py`): a
shortage of processors costs far more than any of these choices.

## One fork server, and no orderly stop

Nodes are forked from a process that has loaded the kernels and made the first day's contact plan. Kestrel is ready
in 19 to 27 s and peaks at 6.0 to 6.8 GB (PSS). Two hours of the reference day with churn took 855 s of CPU in 147 s.
Loading gRPC is left to each site's porter, which forks nothing but etcd.

A fleet stops by SIGSTOP to every node and then SIGKILL. Closing radios one by one would have the last nodes report
the first as failures, and this way every stop of `up` tests recovery. The cost: contacts that are open when a node
is killed lack that end's share of `control_mb`.

Two precautions have not been measured apart: each node has its own session, since Linux may share processors out by
session, and numpy is told not to ask for huge pages, after we saw the kernel spend a whole core compacting memory.

## Slowing the clock

Every timer knows how late it fires, so lag costs nothing to measure. The first governor slowed the clock only after
an unbroken streak of half-second rounds with lag. That was a wrong guess. With the load average at 240, two hours of
Kestrel kept a speed of 118 while the leader stalled for up to 3 s at a time, the queue for planning never drained,
and 178 of 503 jobs were late. A stalled node reports nothing during its stall, which broke the streak, and a backlog
of planning makes no timer late at all. With the machine less busy, the same jobs had none late.

Now a node must lag in 7 of the last 10 rounds, or a tenth of the nodes in 4, and a site with no idle planner worker
counts as lagging. Kestrel confined to 3 cores and asked for speed 240 ran at 56, with none of 90 jobs late and every
promise held. On all cores, runs asked for 120 reached 119 or 120. The rule for
sites has since been eased: see `a-slow-leader.md`.

## Ports

Each port is held by a socket that is bound and never listens. With `SO_REUSEADDR` set after the bind, the node can
listen there as often as it restarts, while another fleet's search finds it taken. A loopback address per fleet would
be simpler, but proxy settings commonly exempt only 127.0.0.1.

## A job that breaks the planner

Sending odd jobs to a real fleet found that a capture of 1e-320 MB overflowed in the planner. The worker died, the
answer was 503, and the client asked again: 1,837 dead workers until the test was stopped. The overflow is fixed, and
a new job on which the planner raises is now refused.
