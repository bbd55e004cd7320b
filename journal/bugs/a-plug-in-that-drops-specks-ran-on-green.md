# A plug-in that drops single pixels still ran on green

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** On a scene of three bands that was half forest, a map of forest by NDVI was delivered with none.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** The only other stand-in was black with white specks. The plug-in dropped those as noise, so both runs found nothing and agreed.

**Fix.** The plug-in must also agree on white, and on a ramp through all values. That takes four runs in place of two, and is still a test and no proof.

**Test.** `test_a_plug_in_that_reads_a_missing_near_infrared_is_refused`.
