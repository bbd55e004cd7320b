# The bound shut jobs out of a calm cluster

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** independent testing of the speed work (model-run).

**How it showed.** It showed in three ways, all new with [the bound on the jobs under way](../the-bound.md).

1. 200 jobs waited for their start, and the stations were stopped for 17 minutes. Afterwards an urgent job got 503 for 23 minutes, and a job for the next day for 31. A routine job was refused.
2. After the same stop, an empty cluster refused 16 of 100 jobs as more than it could plan, with at most 22 under way.
3. With the 200 waiting jobs, six seconds of busy neighbours shut all jobs out for 55 mission minutes. The answers said that the hosts were too slow, long after they had recovered.

**Cause.** The bound took things for load that were none. A job counted once its commands had left, up to two hours before its start, and one that would not count still needed room.
A time without a leader counted as a strain, so the bound could begin below what was under way, and came with turns at the last hour's mean rate. The reason came from a flag that stayed set while any job waited.

**Fix.** A job counts from 15 minutes before its start, and needs no room if it starts later. Plans take turns only after hosts have been seen strained, and without that the bound is at least what is under way.
The turns end once the hosts have kept up for half an hour and the bound is under half full. While they keep up, an urgent job needs only a turn.
Hosts are called too slow only while they are. Otherwise a refusal says that ground control gets more jobs than it admits just now.

**Test.** The last eight tests in `tests/ground/test_bound.py`, and `test_hosts_that_keep_up_again_are_not_called_too_slow` in `tests/simulation/test_slow_hosts.py`.
