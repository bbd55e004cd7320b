# A detector's default limits left out its finds

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** A detector with `finds_mb = 13` that took 12 s for 12 MB of finds was ended after 10 s, where the manual gives it 22.

**Found by.** Independent testing of orders (model-run), on real processes.

**Cause.** The limits of time and memory grew with the planned pixels of the output. `finds_mb` had been added to the limit on size alone.

**Fix.** All three count `finds_mb` for each capture. The node reads the captures from its inputs' headers before it starts the plug-in.

**Test.** `test_a_detectors_default_time_counts_the_finds_of_each_capture` in `tests/imaging/test_plug_in_limits.py`.
