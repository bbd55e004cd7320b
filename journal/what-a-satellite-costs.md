# What a satellite costs in processor time

**The problem.** Satellites took half of a Kestrel day's processor time, about 500 ms a job, against an estimated floor of 250.

**How it was measured.** A quarter of Kestrel (120 satellites, 1,800 jobs a day, 5% churn) ran at speed 120 on five shared cores.
The figures are the kernel's counts for one satellite and one mission hour. Times vary by a tenth between runs, so trust the counts.

| in this order | ms | sleeps | reads |
|---|--:|--:|--:|
| release 0.2.0 | 432 | 1,555 | 1,667 |
| a radio that waits for no peer makes one round in three | 419 | 1,227 | 1,657 |
| acknowledgements wake nobody; one query for a blob; a cheaper codec; a small SQLite cache | 376 | 1,102 | 3,706 |

Alternating runs of release 0.2.0 and of all changes together took 400 and 318, 376 and 328, and 396 and 411 ms. The last run shared its cores with a second fleet. By the first two pairs about a sixth is gone, and the floor is far off.

## What was done

- **Quiet rounds.** Three rounds are less than the time after which a peer hangs up, so a radio still knows when it was the one that stalled.
  A stall of under 0.2 s of wall time can now go unnoticed, where the limit was 0.1 s. An injected blackout rings a socket, and is noticed as soon as before.
- **Acknowledgements stay in the socket,** below its low-water mark (`SO_RCVLOWAT`), and are read before the next bundle leaves, in a round, or at the end.
  To delay them at the sender would also have saved a write, but release 0.2.0 would take that for silence. Contacts in TLS are as they were.
- **The codec.** `msgspec.convert` studies any type but a struct anew at each call. A hop of a control bundle in a hot loop fell from 109 µs and 377 calls to 89 to 97 µs and 290.
- **Unhurried telemetry.** Word of a job's end, and reminders, wait up to four minutes for other news, unless a quarter of the store is taken or ground control asks again.
  In a simulated Kestrel hour of 468 jobs, messages fell from 14,291 to 13,267, and p50, p95 and p99 were unchanged. If the order to end a job is lost, it is now repeated ten to fifteen minutes after the job closes.

## What is left

The profile is flat: no function has more than 5% by itself. In that simulated hour a job has 310 hops of control bundles, and 47 of pieces, so fewer messages
are worth more than cheaper pieces. Syncs, writes and the sessions of idle contacts were not changed.

Debian's build of Python 3.11 took 400 ms where one built without profile-guided optimisation took 432, in one run each.

## Wrong guesses

- That system calls were the cost. The kernel had a tenth of the time, and the interpreter two thirds.
- That the idle round was dear. Removing a fifth of all sleeps saved 3%.
- That the leader told most satellites of an end twice. Making it wait left the number of telecommands as it was.

## Telemetry by fewer relays

In a simulated Kestrel hour of 376 jobs under churn, a job had 25.6 messages of telemetry: 6.3 for missed contacts, 5.7 in answer to commands, 4.7 for finished steps,
4.3 for ends, 1.9 reminders and 2.7 others. A route to the ground trades hops against time:

| charge for a hop, s | 0 | 15 | 25 | 40 | 80 | 160 |
|---|--:|--:|--:|--:|--:|--:|
| mean hops | 11.2 | 5.6 | 4.8 | 4.1 | 3.2 | 2.6 |
| mean time, s | 39 | 66 | 82 | 104 | 161 | 245 |

Telemetry for which nobody waits now has a charge of 60 s in place of 15, and a command's second copy is not answered within 90 s of the first.
Together these took a job's hops of telemetry from 153 to 134, and all its control hops from 275 to 255. They were not measured apart, nor in CPU on real processes.
The cost is that word of a step which went as planned, and so a job's status, comes about a minute later.

Word of a job's end is 7 of its 16 telecommands. It could take such routes too, or ride with the next command, which was not built.
