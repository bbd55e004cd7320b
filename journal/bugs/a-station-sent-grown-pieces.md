# A station sent pieces too large to store in time

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed.** A step on a station could hand on pieces of 255 MB. They have the same time to become durable as [those that hung a job](grown-piece-was-never-stored.md) when they came by radio.
The hang itself was not repeated over a line.

**Found by.** The mender of that bug, reading the code.

**Cause.** A station's outputs were bounded by what a line carries, and not by what its receiver stores in time.

**Fix.** A station's output that is the product, or that another node is to read, has the bound of a satellite's. Its step fails at once and names the remedy.

**Test.** `test_a_station_sends_no_piece_that_is_too_large_to_store_in_time`.

**Cost.** Such a job also fails where the clock is so slow that its pieces could have been stored. An output that is to stay on its station keeps the wider bound, so [a spare of it](grown-spare-stalled-a-station.md) may still be given up as an `overrun`.
