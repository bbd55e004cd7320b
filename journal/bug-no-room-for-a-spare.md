# No neighbour had room for a spare (open)

**How it showed.** An overloaded fleet with passes of 40 Mbps lost about half of its satellites for four hours. Two outputs then had one holder for
3 h 7 min and 3 h 9 min, where the check allows three hours. Both got their second copies in the end.

**Found by.** The swarm, seed 13619319.

**Cause.** The holder knew, and had 40 to 200 pieces in want of a spare. It offered the piece that we followed on each crosslink that came up, and eight offers were
refused. A peer takes a spare only into the share of its store that no plan reserves. The passes went to pieces that had been in want for longer.
The check counts a contact as a chance if it had idle time, whether or not its peer had room.

**Fix.** None yet. Letting a spare into reserved storage would take an admitted job's room, which breaks promise 5.

**Test.** `test_a_second_copy_is_made_in_time_when_an_overloaded_fleet_loses_half_its_satellites`, which is expected to fail.
