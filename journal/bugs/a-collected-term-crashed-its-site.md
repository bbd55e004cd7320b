# Collecting an ended term crashed its site

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** In the outside fault check, a site crashed with `aclose(): asynchronous generator is already running`, and no traceback.

**The cause.** A core's coroutines wait for its own futures, and those of an ended term are left to the garbage collector. If one waits inside an asynchronous generator, as a submission does
for its analyst's turn, the event loop is told to close that generator. That raises, and a node crashes on any exception that reaches its loop.

**The fix.** The node passes over that one error, since the generator is garbage anyway. The loop's hooks for generators stay, because the API's streams need them.

**The test** is `test_a_submission_that_still_waited_for_its_turn_is_collected_without_a_crash`, which gave the same error before the fix.
