# An output that had nowhere to go failed its job for being too large to travel (open)

**How it showed.** Three plug-ins in a row each returned 3.9 times their declared size, within a `size_limit` of 4, and a fourth shrank the result on the same satellite.
With `byte_scale` 70 the job failed at the third, with no fault. An earlier version delivered it.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [That fix](bug-plug-ins-outgrew-the-radios.md) judges every output as it is made, since a spare or a repair may have to move any.

**Fix.** None yet. Undoing that fix would bring back a hang that blamed healthy peers, which is worse than a prompt failure that names its remedy.
Failing only when a transfer is commanded would leave such an output without a spare, against promise 2. A whole fix would cut pieces by their real bytes,
and let a step read all that `size_limit` allows.

**Test.** `test_an_output_that_no_radio_takes_fails_no_job_if_it_is_shrunk_where_it_was_made`, which is expected to fail.

**Cost.** Such a job is delivered only once `output_ratio` declares the growth.
