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
