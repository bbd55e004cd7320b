# The planner compiled kernels in the middle of a run

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**How it showed** (C24). After a fresh set-up, the first slow link stopped the planner for about a minute.

**Found by.** The review at `3e71279`.

**Cause.** `at_booked_rates` returned a writable array, which Numba takes for another type. The warm-up also missed the kernels of
a repair and of a plan on the ground, and gave a longitude as a whole number.

**Fix.** The array is read-only, and the warm-up covers all three.

**Test.** `test_no_plan_compiles_a_kernel_after_the_warm_up` in `tests/planning/test_planner.py`.

**Cost.** The warm-up makes two more small plans.
