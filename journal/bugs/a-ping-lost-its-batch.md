# A ping to a slow shard lost the messages beside it

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** On overloaded real processes, 4 of 143 admitted jobs never ended. Each had stopped in the middle of a repair. No simulation showed it, and no release had it.

**Wrong guesses.** A planner that loops in mending, which the run's CPU time ruled out, and a timer that the clock loses.

**Cause.** A site pings a shard that has been silent for a heartbeat. `Ping` was missing from the kinds that a shard decodes. A channel skips a frame of unknown kind, so that releases can differ,
and here a frame was a whole batch. So the replies in that batch were lost, and their jobs waited for ever. One plan also stayed unsaved, which kept other repairs from committing.
The simulator has no pings, and a shard in a quiet test is never slow.

**Fix.** The shard knows `Ping`. And the stream never skips: a message that cannot be read ends the process, whose successor starts from the records.

**Test.** `tests/runtime/node/test_shard_stream.py`. Both tests failed without the fix.
