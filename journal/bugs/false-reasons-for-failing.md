# False reasons for failing

**Mechanism.** Blame. **Harm.** Wrong answer.

**How it showed (W28).** A job whose clearest capture could not come down failed for crosslinks that its fleet does not have, and "the cause is
unknown". One whose output was too large for any store named six healthy nodes.

**Found by.** The review at `3e71279`.

**Cause.** A stalled job passed on the planner's last refusal and the nodes of its broken plan, whatever had stalled it.

**Fix.** A job that still lacks a tile for cloud fails as `too cloudy`. `Setbacks.cause` names an oversize output with its size, and names nodes
beside it only if one of them has had trouble.

The new test also showed a mistake in `overfly check`. It took a `large_output` for no excuse if the output had found no room at all, and so was
never stored. Such an event now counts if that step was dropped as `store_full` on that node at that moment. `tests/audit/test_variation.py` shows that nothing less counts.

**Tests.** `test_a_job_whose_clearest_capture_cannot_come_down_fails_for_cloud` and `test_a_job_that_fails_for_an_oversize_output_says_so_and_names_no_node`.

**Cost.** None.

The first case had a fleet with one control site, which is now refused. It is played with a second site beside the first.

**It hid the death of a simulation's planner process,** which was taken for an error about one job, and the simulation then hung. That error is now raised
when the plan is due, outside the leader. `test_a_planner_that_dies_while_planning_ends_the_run_with_an_error` and its neighbour showed it.
