# Queueing spares kept every station busy for good

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed (C21).** The reference day on `kestrel-ground.toml`, on real processes at speed 100 and `a62aabc7`. It went well until 16:00. Then the leader lagged long enough to lose the lead, and sites
took each other for silent. From 17:22 every station used a whole core, no site led, and no job was admitted or delivered. We stopped it at 21:00.

**Found by.** A whole day on real processes, played to show that [the storm of repairs](lags-that-lose-slots.md) was over.

**Cause.** When a station falls silent, the others queue a spare of every piece that they shared with it. A line read its whole queue for each piece that was added, and again for each turn, so that took
time by the square of the pieces: in the end, a minute at a stretch. A station that was so busy fell silent in its turn. Profiles of four stations all showed this.

**Fix.** `LineQueue` keeps booked pieces by their slots, and the rest in one row for each peer. Only the slots that have begun and the head of each row are read. The order of turns is the same as before: six
swarm seeds with `[ground]` logged the same bytes.

**Test.** `test_a_piece_costs_a_station_no_more_for_the_many_that_wait_with_it` in `tests/ground/test_line.py`. Ten times the pieces took 77 times the calls.

**Cost.** None.
