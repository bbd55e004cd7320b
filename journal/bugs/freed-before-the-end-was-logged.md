# A job's data was freed before its end was logged

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** Two stations released the last copies of an output 3.5 s before `delivered` was logged, so the check found promise 2 broken.
The job had ended in the records by then, and nothing was lost.

**Found by.** The swarm, seed 41528228.

**Cause.** A leader stopped between writing the end and logging it. The next starts its jobs a few at a time, and logs such an end in that job's turn.
Meanwhile it told each node that reported the job that it had ended.

**Fix.** It tells nobody until the job has had its turn, in which the holders are told anyway. A deposed leader that had yet to find out
could still pass on an end that its successor wrote and did not live to log, as a reader of this fix saw. So that word now waits behind the order fence too.

**Found on the way.** A station that sent a product on after its job's end, while it waited to hear that two sites had it, kept its count of those copies
for ever. It now forgets that with the pieces.

**Test.** `test_a_new_leader_frees_no_data_of_a_job_before_it_has_logged_its_end`, `test_a_deposed_leader_passes_on_no_end_that_its_successor_has_not_logged`,
`test_a_station_that_sends_a_product_on_after_its_job_has_ended_keeps_nothing_of_it`.

**Cost.** A node that reports in those first moments may keep its pieces until its next report. The answer to a report of an ended job takes one more read of the records, which all such answers share.
