# A silent node retired with the only copy

**Mechanism.** Changes of the fleet. **Harm.** Lost data.

**Found by** a review of the code (model-run), as K3 and K92.

**How it showed.** A leaving satellite that was silent for six hours retired with a saved capture, and `overfly check` excused it.

**Cause.** Silence was taken for an empty store, and the check took an hour's fault for leave to lose data.

**Fix.** The removal waits until the node is drained, or an operator gives its data up with `--give-up`. The check accepts only that word.

**Tests.** `test_a_silent_satellite_does_not_retire_with_the_only_copy`, `test_a_satellite_that_is_lost_for_good_can_be_retired` and `test_the_check_lets_no_fault_excuse_an_undrained_node`.

**Cost.** A dead node retires only on an operator's word, and the nodes that leave in the same change wait with it.
