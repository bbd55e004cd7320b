# Another fleet's contact plan crashed a test

**Mechanism.** The check and the tests. **Harm.** Security hole, crash or hang.

**Found by** CI.

**How it showed.** `test_every_promise_holds_under_hardship[long outages]` died of a segmentation fault in the route search. It passed alone.

**Cause.** The tests kept each shape's contact plan under the shape's name. One test lends the name `no-crosslinks` to a fleet of its own.
A later seed in the same process then searched that fleet's tables, which have other nodes. No command of the product shares plans in that way.

**Failed attempts.** The seeds passed with bounds checks and with poisoned memory. The cache of compiled code was sound, and no search ran inside the garbage collector.
Only the worker's earlier tests, played in their order, brought the crash back.

**Fix.** Fleets and plans are kept by the fleet's text.

**Test.** `tests/swarm/test_fleets.py`.
