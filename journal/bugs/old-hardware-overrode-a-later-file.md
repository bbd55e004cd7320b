# Old hardware overrode a later fleet file

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run), as operator 2.

**How it showed.** After a stop, jobs were booked on satellites that the new file had left without a camera.

**Cause.** A version laid all keys of a refitted node over whatever file the fleet was started with.

**Fix.** A version notes what the file gave each refitted node. If the file now says otherwise, the file holds.

**Tests.** `test_a_fleet_file_that_takes_a_stop_holds_over_an_earlier_change_of_hardware`.

**Cost.** A change of nodes has one more field. This fix needed [another](an-ended-refit-came-back.md).
