# A shard that fell behind stayed behind, and its jobs got no repair

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** In [a day on twelve machines](../a-day-on-twelve-machines.md), both shards used a whole core for hours in which nothing was admitted, repaired or delivered.
Each time that the leader gave one up and started another, its jobs were repaired or failed within minutes. By T+21:00, 194 jobs had failed.

**Found by.** A run on many machines (model-run).

**Cause.** Word that a site still leads reaches a shard through the same stream as the reports. A shard that is a second behind is therefore out of touch, and reviews no job.
Each job that wanted a review then set a timer for every heartbeat, and each timer had the job evaluated in full. With over a hundred such jobs that took all of the shard's time, so it never caught up.
The sequencer refuses new jobs whose shard is behind. Release 0.4.0 has the same rules.

**Fix.** While its shard is out of touch, a job takes in its reports, but they and its timers have it evaluated only once in five wall seconds. It is evaluated within a heartbeat once the shard has caught up.
A node's failure, a station's report and a cancellation are not put off. The search for an output's holders is also cheaper.

**Tests.** `tests/ground/jobs/test_catching_up.py`, and the last test of `tests/ground/jobs/test_work.py`.

**Left open.** A shard that has too much to do still runs about a second behind, and new jobs wait for it.
