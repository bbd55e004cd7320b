# Short delays added up, and no overrun was logged

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** the [stricter check](an-overrun-needed-no-proof.md), in two of three runs on real processes at speed 400, on four busy cores.

**How it showed.** A plan broke in a run without faults, minutes before the first overrun.

**Cause.** A satellite took up to 12 s to store an output, and ended tasks a few seconds late. No timer was late enough for an overrun, but the next step lost its slot.

**Fix.** A camera or processor adds up such delays, and logs an overrun once they keep it 5 s behind its slots. Six runs under like load then passed, three of them at that speed.

**Cost.** A loaded host logs more overruns: two to three times as many in those runs.

**Test.** `test_short_delays_that_add_up_are_an_overrun`.
