# A step that outlasted its slot was begun again until its job failed

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A plug-in at a station slept for 30 s at speed 100, well within its time limit. It was begun nine times and never ended, and its job was given up for its reruns. The built-in `change` did the same on a busy host.

**Found by.** Independent testing of the clients (model-run).

**Cause.** There were three.

1. A node that overruns reports a guess of the step's end, and renews it only at a later sweep. Ground control takes a station's silence after a piece is due to mean that it lacks the piece. So once a guess had passed, the output counted as lost, and the repair made a new attempt.
2. On satellites too, a repair whose plan would be late made the product again, at the declared cost, although the running attempt had shown that cost to be wrong.
3. A repair around an overrun may capture another tile again, for an aggregator that suits the later end. Each such repair used up one of the job's tries.

The first guess, by reading, was that the planner always preferred a new attempt. It does so only in the second case, and the job that showed the bug had three days to spare.

**Fix.** A step is running for as long as that is its station's latest word. A repair that has a plan does not give up a step that runs on after its slot. A repair that keeps such a step uses up no try. A node that fails still loses the step, and a step that never ends still fails its job, by its time limit or four hours after the deadline.

**Cost.** A job whose last steps are slow on one node only is now late, where another attempt elsewhere might have been on time.

**Test.** `tests/simulation/test_overrunning_steps.py`.

**What is left.** Independent testing of this fix (model-run) found that a job with three slow tiles in orbit still begins them again, and can fail. A step no longer counts as running once its satellite's guess of its end has passed. A running step's output can also lose every holder, which is not traced. No fix was tried: see `tests/known_issues/test_slow_tiles.py`.
