# A job's tiles shared their tries

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** A scene could not be read for a minute, and each of four tiles failed once. The job was three minutes late, though its own satellite could have been in time.

**Found by.** A tester of an earlier fix, by reading. It was then shown in the simulator.

**Cause.** A node that has failed is [tried again to keep a job on time](tries-that-were-not-made.md) until half of the eight tries are used. Each step has eight, but those of all steps were added up.

**Fix.** The step with the most failed tries decides.

**Test.** `test_tiles_that_have_each_failed_once_are_tried_again_there_if_all_others_would_be_late`.

**Cost.** Over a copy that stays bad, a job of several tiles may now also spend four tries of a step on one node. So its eight tries are used up sooner.
With a scene that no node could read for about an hour, five of six simulated jobs that were due in 20 minutes then failed, where they had been delivered late.
