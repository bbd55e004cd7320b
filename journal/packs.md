# One row for the pieces of an output

A job makes 184 pieces of about 3 kB of real bytes. Each had its own row, which was written, read at each scrub, and deleted.
In a profile of real satellites, the disk's code had 16% of their processor time.

## The options

| option | verdict |
|---|---|
| Batch the statements, and keep a row for each piece | Not built. Each row would still need its checksum and its entry in the inventory. |
| Pack rows inside `SqliteDisk` | Not built. The swarm would not play it, and salvage and every outside reader would have to know of it anyway. |
| Pack rows in the store, above the disk (`dtn/packs.py`) | Chosen. |
| Pack the pieces that a satellite receives | Not built. They come seconds apart, and each is synced before its signal. |

A pack has at most 32 pieces and 128 kB. Its label has each piece's own label, so checksums and proofs are as they were, and so is the wire.
A row with one piece is written as before, so earlier folders need no migration. The price is that one damaged row now takes up to 32 pieces from its holder.

## What it gained

These are samples of every satellite's stack in a quarter of Kestrel under churn, one run each. Imaging had 823 samples before and 856 after.

| of 22,340 samples | before | with packs |
|---|--:|--:|
| storing an output | 902 | 346 |
| the store's scrub | 769 | 383 |
| reading a step's inputs | 293 | 129 |
| releasing | 419 | 271 |
| the disk's scrub | 388 | 297 |
| writing a piece's other holder | 142 | 170 |

That is 6% of a satellite. A second change runs fewer lines: a sweep skips outputs that have never left, a beat asks once whether its node is a site, a new row takes one statement, and a public key is kept.

Three versions then ran side by side on three cores, three times, with their disks in memory. The figures are milliseconds for a satellite and mission hour, with the speed that the run reached.

| before (`0a026f1e`) | packs (`1b1993a7`) | and fewer lines (`3fcdbec7`) |
|--:|--:|--:|
| 422 at 19 | 399 at 18 | 380 at 18 |
| 456 at 15 | 398 at 16 | 404 at 15 |
| 451 at 15 | 388 at 19 | 416 at 14 |

**Both together took 8 to 11% off.** The host's load was 150 to 200 and every clock was slowed. A faster run is cheaper for each mission hour, so the last figure for packs flatters them.
The second change's own gain cannot be told from that noise. The profile allows it about 3%.

`tests/simulation/test_cost.py` counts what a job of a small seeded run costs. Rows written fell from 436 to 299, rows read from 1,295 to 756, and rows deleted from 327 to 182.
Its 228 syncs and 230 timers are unchanged. On real processes a row costs 100 to 200 µs, and a timer about 100.

## Wrong guesses

- The estimate was 15% for packs. It counted on labels and proofs, which each piece still needs on its way, and half of the rows that remain to be scrubbed and released are received pieces.
- At first a salvage brought a pack back whole or not at all, so a store with room for a part of it got nothing. A test of bad sectors caught that. The pieces now come back one by one.

What is left above the radio is flat. Receiving a piece has 8% of the samples, sweeps 7%, telemetry 3%, commands 3% and signing 2%, and no function in them has more than 2%.
