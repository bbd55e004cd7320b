# The route of a piece that was only late was blamed

**Mechanism.** Blame. **Harm.** Wrong answer.

**How it showed.** `plan_broken` named only healthy nodes (K23). In four simulated hours of Kestrel with churn there were two such events, and in 120 seeds of the swarm at least nine.
One of those named no node at all.

**Found by.** The project's own documents, independent testing of shards (model-run), and a simulated half day of Kestrel.

**Cause.** Each repair logged the nodes that it kept clear of, whether or not anything was known against them. A piece that is slow, or whose tile was cloudy, looks like a lost one until its holder reports.
On Kestrel, both pieces had given their slots to spares, and the ends of the contact that worked were blamed after the true `link_taken`. A plan whose output was corrupt at its maker pointed to nobody.

**Fix.** The repair is made as before, but where such a cause is possible the nodes are only suspects: see `ground/jobs/suspects.py`. They are blamed once one is seen to have failed,
or when the deadline is near and nothing else explains the loss. A break that points to nobody names the makers of what is missing, and the sites that commanded them.

A job with a limit on cloud waits 2 s for the mask's verdict, which may be in the same pass, before it is repaired on suspicion.
At first, other shards were not told to doubt the suspects' copies. `test_a_new_shard_knows_all_that_the_others_do_of_the_fleet` showed that.

Blaming only on evidence would be simpler. But in a sparse fleet the evidence can come after the deadline, and a lost message leaves none, so a job could be late with no event.

**No bug.** A restart of the whole fleet logs `plan_broken` for each job whose satellites had their commands, and have lost them. A job whose commands were still held back gets none.

**Traced later.** In half a day of Kestrel with churn, five events of three jobs still named only healthy nodes, soon after a repair or a move.
Such breaks came from [postponed steps](a-postponed-step-took-its-own-jobs-slot.md).

**Tests.** `test_the_route_of_a_piece_that_is_only_late_is_not_blamed`, `test_a_plan_that_breaks_at_no_known_node_still_names_some`, `tests/ground/jobs/test_suspects.py`.

**Cost.** A `replanned` may come before its `failure`, or without one, and its `about` still has the suspects. The blame just before a deadline is still an inference.
