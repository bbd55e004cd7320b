# A copy of a grown output stalled its receiver over and over

**Mechanism.** Custody and second copies. **Harm.** Security hole, crash or hang.

**How it showed.** An output that plug-ins have grown may have pieces of 255 MB if it is made on a station and read only there. A spare or a repair can still copy it.
Where a receiver cannot store so much in time, it stalls, gives the piece up as an `overrun`, and was sent it again a quarter of a second of wall time later, for as long as
the output was needed. In a simulation that refused such pieces, a pause of the station was enough to start that. It was not repeated on real processes.

**Found by.** The mender of [an earlier bug](a-station-sent-grown-pieces.md), reading the code.

**Cause.** A line sent every unconfirmed piece again at once, as is right for a message that was lost.

**Fix.** A piece that is larger than a radio takes waits twice as long after each try. It is still sent, since a slower clock or a faster disk does store it.

**Test.** `test_a_piece_that_no_radio_would_take_is_sent_ever_more_seldom_while_it_is_not_confirmed`. In four hours it was sent 450 times, and now eight.
`test_a_grown_output_on_a_station_gets_a_spare_though_no_other_can_store_so_large_a_piece_in_time` shows what is left.

**Cost.** A piece is read once more before it is sent again. One that is never stored in time still has no second copy, so its output is not saved, and its inputs are kept.
The whole fix was to [cut pieces by their real bytes](../pieces-by-real-bytes.md), which replaced this one.
