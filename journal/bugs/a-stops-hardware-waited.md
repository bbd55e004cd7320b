# A stop's hardware waited for the last announced change

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** A stop took a refit back while another change was announced for 20 hours later. The refit held for those 20 hours.

**Cause.** Changes of the roster began in their order, and the version that records a stop's hardware was one of them.

**Fix.** That version begins at once, since it overrules all hardware that was announced. The mending and the check of stores no longer take such versions to be in order of time.

**Tests.** `test_a_stop_takes_a_refit_back_at_once_though_another_change_is_announced`.

**Cost.** None is known.
