# Green was delivered as near infrared

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** With scenes of three bands, a mosaic's fourth band was a copy of green with the common name `nir`. The example of NDVI delivered an index of green and red.

**Found by.** Independent testing of products and plug-ins (model-run).

**Cause.** Green stands in for the cloud mask's sake, and only a tag of the finished file said so.

**Fix.** The capture's shot says that it lacks the band. Its product has no data there. A plug-in runs again with another stand-in, and fails with that reason unless both results agree.
The tag of an earlier product is read in the same sense.

**Test.** `test_a_scene_without_near_infrared_gives_none`, `test_a_plug_in_that_reads_a_missing_near_infrared_is_refused` and `test_a_plug_in_that_needs_near_infrared_is_not_tried_on_green`.

**Cost.** A plug-in takes twice as long on such scenes. A tile that shows scenes of both kinds loses the band throughout.
