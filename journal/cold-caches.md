# What cold caches cost a satellite, and what does not help

Satellites took 4,408 s of the 8,207 s of a reference day that was asked for speed 240, which is 490 ms a job. The aim was to take a third off by removing whole kinds of work.
**It was missed: an estimated 3% is gone, and about 7% of the wake-ups.** This page says which larger ideas were measured, and why they lost.

## How it was measured

A fleet of 32 satellites and three sites, with Kestrel's contact lengths and jobs for each satellite, ran at speed 240 under churn on two cores. So each core had as many satellites as in the main job.
A job cost 420 to 560 ms there. Its routes are shorter, so control bundles cost it less than they do Kestrel.

Other work shared the host, and the same run varied by a third. So most trials gave different code to groups of satellites in one run, and compared each group with a fit of processor time to wake-ups, reads and writes. That repeats to about 1%.

## Where the time goes

By `perf`, the interpreter has 67% of a satellite's time, the kernel 13%, the C library 6%, the event loop 3% and SQLite 3%. This is one run, by what woke the process. The counting itself added about a sixth.

| woken by | for each job | µs each | share |
|---|--:|--:|--:|
| a contact's call, handshake, opening and end | 590 | 250 | 23% |
| a piece, its airtime's end or its custody signal | 160 | 910 | 23% |
| a step's start or end | 70 | 1,100 | 12% |
| a control bundle | 115 | 760 | 13% |
| the radio's round | 195 | 320 | 10% |
| the sweep | 60 | 740 | 7% |
| telemetry that is due | 25 | 1,050 | 4% |

Syncs are 6% of the whole, and are counted in those rows.

## What lost

| idea | a satellite's time | verdict |
|---|--:|---|
| Put the interpreter's machine code on huge pages that all satellites share. | no change, two runs | Misses of the TLB are not the cost. |
| Put each satellite's heap on huge pages. | 5% less, two runs | It takes 80 MB more for each, which is 38 GB for Kestrel. |
| Have the kernel hold a call until its first bytes have come (`TCP_DEFER_ACCEPT`). | not told from the noise | Silent callers then escape the radio's limit on them, which a test caught. |
| Pin each satellite to one core. | no change, one run | Two cores may show too little of what 32 would. |
| Compile the 16 busiest modules with Cython, unchanged. | **6% more**, one run | Probably its machine code is as cold as the bytecode was, and much larger. |
| Run on Debian's Python 3.11, which is built with profile-guided optimisation. | 6% less, one overloaded pair | That is the user's choice: `make PYTHON=/usr/bin/python3`. |

Two more were only estimated. To keep sessions open between contacts would save up to a tenth, but [the wire](../docs/wire.md) promises one connection for each contact, and a satellite has dozens of peers.
If satellites were told who is down, they could put off their reports of missed contacts, for about 1%.

## What was kept

- On loopback the caller sends `SESS_INIT` with its contact header. So a handshake takes one round trip, and not two.
  RFC 9174 has the caller wait, and in TLS it still does. No other software can open a session on loopback, since it lacks the run's key.
- The end that answers cannot time such a handshake. So it now takes a peer for slow if the call comes late, and waits longer for that peer's acknowledgements, as it did after a slow handshake.
- A radio calls its next peer as its last contact ends, if that is at most 10 s ahead. The peer is likely to be awake then too.
- A peer that has refused a call on loopback is tried with a bare socket, and gets a session only once it listens.
- Proofs on loopback are keyed BLAKE2, a contact's rate is told without a timer, a label is converted once, and a command's tree of outputs is kept. The profile allows each of these about 0.5%, and they were not measured apart.

Two idle fleets under churn ran side by side, one with each version, on three seeds. The figures are for a satellite and mission hour.

| ms before | after | wake-ups before | after |
|--:|--:|--:|--:|
| 102 | 101 | 335 | 287 |
| 97 | 90 | 322 | 274 |
| 93 | 83 | 320 | 265 |

On a quieter host, and still with the deferred call, the same seeds took 88 and 77, 68 and 66, and 62 and 55 ms.

With jobs, and with the deferred call, the versions took turns on three new seeds. The noise of the host is larger than the gain, so the last column divides the whole by the time in functions that were not changed.

| ms a job before | after | wake-ups before | after | change against the unchanged functions |
|--:|--:|--:|--:|--:|
| 564 | 567 | 1,284 | 1,200 | 1% less |
| 443 | 320 | 1,152 | 942 | 5% more |
| 428 | 460 | 1,204 | 1,116 | 8% less |

In the second pair the earlier version was slowed to speed 198 and moved a quarter more data, so that pair shows nothing. The gain with jobs is therefore an estimate: the idle hour's 6 ms are 1 to 2%, and the profile allows the rest 1 to 2%.

## What stands in the way

A hop of a control bundle takes about 90 µs in a hot loop, and several times that after a sleep. No step of it has more than 2% of a satellite, and neither compiling nor huge pages make the cold start cheap.
What is left is to keep the caches warm, by running many satellites in one process. That was not tried, since a node could then no longer be killed or frozen by itself.

The wrong guess was that a wake-up that is saved takes its mean cost with it. Those of a handshake come within a millisecond of each other, on warm caches, so a sixth of an idle satellite's wake-ups was 6% of its time.
