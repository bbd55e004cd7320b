# A station that was cut off expired data by its own clock

**Mechanism.** Clocks. **Harm.** Lost data.

**Found by.** Reading the code, after [silent sites had vouched for a wrong clock](silent-sites-vouched-for-a-wrong-clock.md).

**How it showed.** In a simulation, a station's clock stepped two days ahead while it was cut off. It deleted a spare that it had set aside for read errors, and which
might have been read again. A station that runs steps dropped its command for a job that was under way. No piece that could be read was deleted, and no product.

**Cause.** A station doubted its clock only if it had heard most sites differ from it. Silent sites counted as agreeing.

**Fix.** Data expires at a station only while `Membership.knows_the_time` holds.

**Tests.** `test_a_station_that_is_cut_off_deletes_no_unreadable_piece_by_a_clock_that_is_ahead` and `test_a_station_that_is_cut_off_drops_no_step_by_a_clock_that_is_ahead`.

**Cost.** A station that is out of touch with most sites keeps expired commands and unreadable pieces, and stops no plug-in for its job's deadline, until it is in touch again.
