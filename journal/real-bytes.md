# Real bytes at real rates

Downlinks have 1 to 10 Gbit/s. A contact with durable custody carried about 1 in TLS, and logged nothing when it fell behind.
Every byte of a download passed through a site's loop, which may be the sequencer's.

All figures are from four cores of a 32-core machine whose load was 25 to 55. `python -m benchmarks contact` and `download` give them.

| Gbit/s | before | after | target |
|---|--:|--:|--:|
| a contact in TLS, pieces of 4 MB, three pairs in turn | 1.06, 1.09, 1.12 | 3.96, 4.05, 3.90 | 5, **missed** |
| the same without TLS, one run | | 5.9 | |
| in TLS with pieces of 0.1, 1 and 16 MB, one run each | 0.43 for the first | 0.42, 2.4, 3.5 | |
| a download from a site that holds the product | 3.7 to 4.0 | 9.5 to 11.3 | 8 |
| a download from a site that lacks it | 1.4 to 1.6 | 4.7, 5.0, 5.0 | 5 |
| a real fleet's pass, without TLS, one run at each of two speeds | 0.81 | 4.5 and 3.2 | |
| from that station to a second site, while the pass goes on | 0.41 | 2.1 | |

The downloads before and after were not run in turn, and the two earlier figures of the real fleet are from another day.
Downloads just after a start, while the sites were busy, went as low as 6.6. The sites' loops now take 0.1 s for each GB, where they took 1.7, or 5.8 without a copy.

## The pacer

Each new piece was compared with the whole queue, so queuing 30 GB took 2.8 s. It now takes 0.06 s, and 300 GB take 0.64 s.
The queue is a sorted list, in which the slots that may overlap are found by bisection. A late piece also went through all those behind it, to see whom it would harm.
That walk now resumes where the last one ended. Old and new gave the same bundles, times and events for 4,000 random queues.
While a spare that may take other jobs' time is waiting, each piece still goes through the queue.

## The contact

| each row adds to the one above | Gbit/s | receiver, CPU s/GB | runs |
|---|--:|--:|--:|
| before | 1.05 to 1.12 | 6.5 | 5 |
| pieces are summed and written on threads, and share a sync of their labels | 1.6 | 6.7 | 1 |
| freed blocks stay in the process while large pieces flow | 2.4 to 2.5 | 4.6 | 2 |
| TCPCL copies a segment's data once | 3.2 | 3.9 | 1 |
| a long payload is framed without cbor2 | 3.0 | 3.9 | 2 |
| segments of 1 MB, and not 256 kB | 2.9 to 4.05 | 3.5 | 8 |

The framing gained nothing that could be told from noise, though it had 12% of the receiver's samples and 15% of the sender's.

- **Staging is in the core** (`dtn/staging.py`), behind `Disk.stage`. A driver that held pieces back would have needed a second copy of that for the stations' network.
  The swarm plays it too, with disks that stage every piece.
- **A full window blocks the loop,** as each write did before. To pause the socket instead would also have hidden the peer's acknowledgements, and had the peer blamed for the silence.
- **A fixed window was wrong.** The deadline counts from a piece's last byte, so with eight pieces in flight a slow disk would have missed deadlines that it met before. The window starts at one.
- **Only alike pieces share a sync.** A spare, or a piece that needs an eviction, depends on what was stored just before it.
- **Buffers are kept by the C library,** whose thresholds are raised while 16 MB a second pass in blocks of 1 MiB or more. A pool of buffers would have needed an owner for each piece's bytes in every core.
  The main job's pieces are far too small to start it. So are those of 1 MB, which is why they are slower. A receiver's peak rose from 94 to 111 MB.
- **`O_DIRECT` gained no rate.** Four threads wrote 11 to 12 Gbit/s with it or without, and a station reads each piece again at once.
- **`sendfile` applies nowhere.** TLS is made in the process, a bundle needs the CRC of its bytes, and a product's bytes are checked before they leave.

The limit is now the receiver's loop, at 1.9 s/GB, with the sender's close behind at 1.6. About 1.2 s of the former are the socket and OpenSSL, which decrypts 16 kB for each call.
The rest are two copies, the bundle's CRC and the core. A bound with no framing and no rows reached 6.2 Gbit/s on the same cores.
To hand the payload on as a view, and to drop its second CRC, should give about 4.5. That was not built.

Between stations, two more pieces are asked for while one comes. That took 1.65 to 2.1 Gbit/s, in one run each and at different speeds. A piece is still encoded three times on that way.

## Falling behind

A slow receiver makes no timer late, since the pieces wait at the sender. So a piece is dated by the end of its airtime, and the receiver logs an `overrun` once three in a row are late.
It cannot tell its own slowness from its peer's or the network's. Custody signals and control bundles now overtake such a backlog.

## Downloads

The site answers with a product's whereabouts, and its API process reads and checks the parts on threads. For a product that it lacks, it asks the holder's API process.
That gave 2.9 to 3.3 Gbit/s through a `StreamReader`, which copies each byte four times, and 4.2 to 4.6 when read straight into place, both under a profiler.

Anything unusual goes the old way, through the site: a bad part, a limited line, an object store, and a small product that the site lacks.
The first version went on to the next holder after a bad part. The first holder would then never have learned of its damage.

ION was not built or measured.

## The full-size test once passed its limit of memory

In two of five runs of all tests, a node in `tests/cluster/test_full_size.py` peaked at 240 or 241 MB against the limit of 240. By itself the largest peak was 219 to 228 MB, and an idle node had 183.
Halving the window of unwritten pieces gave 225 and 226. Keeping 20 MB of free heap as well, in place of 64, gave 224 to 229. Neither was kept.

The wrong guess was that the pieces were the cause. They add 35 to 57 MB to a busy station, as designed. But 162 MB of each node were the fork server's heap, and loading the kernels took 49 of those.
Numba parses each cached kernel's intermediate code, and keeps it in case another kernel links it. Only the bare twins are ever linked, so `Kernel.compile` now drops it.
Loading takes 15 MB, and every process that uses kernels is 34 MB smaller. The test is unchanged.

## The full-size test sometimes takes ten minutes

**This is open.** It was seen twice, and passed both times. After its reboot, the camera gives one spare piece to a satellite that is in no plan of the job. That satellite is not told of the job's end before it leaves the row of stations,
and releases the piece an orbit later. Why the word does not reach it in time is not traced.
