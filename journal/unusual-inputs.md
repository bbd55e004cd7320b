# Unusual inputs

The reference day is one fleet and one kind of job. So 15 scenarios were written by hand and 24 drawn at random, all legal
by the contract: 1 to 24 satellites, 0 to 4 terminals, 1 to 5 control sites, TLE and OMM files, odd windows, tight
stores, uplinks of 10 kbps, and outputs larger than their inputs. Their jobs were bare captures, chains of 40 steps,
wide diamonds, far-apart captures and the poles, with repeated keys, invalid lines, and in 14 of them all eight faults.
All but one were simulated, and two were run on real processes.

Nothing crashed, and `overfly check` passed every record. Reading the refusals and failures showed more:

| seen | cause | now |
|---|---|---|
| A fleet with windows of 301 to 304 s was rejected. | Contacts were planned in ticks of 5 s. | The tick shrinks, down to 1 s, for such a fleet alone. |
| Two products were lost to a rollback and a dropout 1,500 s apart. | The rolled-back site took stock before it could read the records, and then waited 1,200 s. | It waits for the records only. The copy is back 421 s after the restart. |
| A small job with 12 hours to spare was refused for lack of uplink. | Orders piled up at the start of a pass that was further off than the longest delay tried. | Delays count from that pass. |
| With 4 GB stores, 10 of 24 jobs were refused as too large. | A strand, or a trunk, books room for all its outputs at once. | Unchanged. Some would fit if outputs went as soon as they were read, or if a strand could change satellites. |

## Three divisions by zero

They were found later, from outside. `size_mb: 5e-324` and a chain of 498 `change` steps are one fault: an output's size
underflowed to zero, and the planner divides by it. Guarding the division would have left the same zero in pieces, the record
and the check, and a ratio above 1 overflows in the same way. So every modelled size is now kept between 10^-12 and 10^12 MB
where it is computed. The floor was first one byte, but a satellite works out a step's time from its output's size, so for a
very small ratio the floor would have lengthened the step. `terminals = 0` made a fleet that was dense by its geometry share
out no terminals; a fleet without terminals is now never dense. `tests/simulation/test_unusual_inputs.py` has all three.
