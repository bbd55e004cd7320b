# KML's data fields were read as shapes

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of [an earlier fix](kml-ordered-the-wrong-ground.md) (model-run).

**How it showed.** A file with `<farm:Location>` in `ExtendedData` was refused. If the field had a position, that place was ordered too.

**Cause.** The reader drops prefixes, and looked for shapes among the author's own elements.

**Fix.** It passes over `ExtendedData`, and KML 2.1's `Metadata`.

**Tests.** `test_the_data_fields_of_a_kml_file_are_no_shapes` in `tests/desk/test_areas.py`.

**Cost.** None.
