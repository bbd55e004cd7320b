# A site's start with a large archive

**The problem.** A start took longer with every job, for four reasons.

| at each start | now |
|---|---|
| Every row of the disk was verified, to make the sums by which a key is proven absent. | A large disk stores those sums in rows of its own, and checks its structure in the background. |
| Every segment's digest was compared with the records. | The last one vouches for the others. |
| The scrubber went through the archive, and again whenever any site came or went. | It remembers what it has checked, and with which sites up. Only a site that leaves makes it check more. |
| Every product was logged as `kept`. | The first 20,000 are, and the rest follow in the background. |

To verify the rows in the background, and store nothing, would have been simpler. But until that had ended no key could be proven absent, and so no job could be admitted.

**Measured** with `python -m benchmarks year`, once each, on a busy machine. "Before" is `b885ac34`. Each of three sites had every product.

| ended jobs | 9,000, before | 100,000, before | 9,000 | 100,000 | 1,200,000 |
|---|--:|--:|--:|--:|--:|
| a site's disk, MB | 25 | 278 | 25 | 282 | 3,434 |
| from a kill until it serves, s | 2.8 | 11.4 | 2.0 | 2.0 | 2.7 |
| until it has its share, s | 4.7 | 26.2 | 2.1 | 2.1 | 3.2 |
| a status, median, ms | 10.2 | 10.2 | 10.1 | 10.2 | 11.9 |
| a list of 100, median, ms | 20.3 | 20.3 | 20.2 | 21.0 | 37.6 |
| an increment with nothing new, s | | | 0.15 | 0.14 | 0.32 |
| its main process, MB | 212 | 221 | 213 | 216 | 214 |

Ten million jobs would have taken 86 GB, and were not measured. The reads were timed just after the start, while the work in the background went on.
The very first check of a site's share still reads the archive, which took 184 s at the largest size.

**What still grows.** The records have a digest for each segment. The catalogue's index is in memory, and is read whole when its desk starts. A salvage reads every row.
The first increment after a whole backup reads that backup's manifest, which the benchmark leaves out.

**A wrong guess.** I took it that a site's share cannot grow when another gives up its place, and so trusted the scrubber's notes then. Twelve existing tests showed that it does.
