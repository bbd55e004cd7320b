# A plug-in's past imagery had green as near infrared

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** the expected failure that was written for this known issue (model-run).

**How it showed.** A plug-in drew a past scene of three bands with `context.earth.seen`, and its product had that scene's green as near infrared.

**Cause.** A plug-in was tried with other stand-ins only if its inputs lacked the band.

**Fix.** Its `Earth` notes when `seen` gives a stand-in, and gives the other ones in the further runs. A plug-in that reads only colours still works, and one whose result depends on that band fails with the reason.

**Test.** `tests/imaging/test_past_infrared.py`.
