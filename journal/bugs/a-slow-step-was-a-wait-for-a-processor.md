# A slow step counted as a wait for a processor

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of products and figures (model-run).

**How it showed.** On an empty fleet, `explain` gave 1.8 minutes of waiting and 0.3 of processing for a plug-in that began at once and ran for two.

**Cause.** Nodes reported only a step's end. Its start was taken to be that less its planned length.

**Fix.** A node reports each processing step's start too, and the history keeps it. The split of the latency and the console's timeline both go by that.

**Test.** `tests/simulation/test_slow_plug_in.py`.

**Cost.** A report has nine more bytes for each step.

**What is left.** A step of which no report has come by the job's delivery still counts with its planned times.
