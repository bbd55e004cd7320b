# Some results of plug-ins were delivered, and then described wrongly

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Detections with an empty part, or with heights at only some positions, had no quick look, so `overfly download` failed. A `nodata` of minus infinity was `nan` in the STAC item. A band named `a<b & "c"` was read back as `a<b `.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** The quick look read geometry with another parser than the one that had accepted it. JSON has no infinity. GDAL unescapes a band's name twice.

**Fix.** One parser for both, `"inf"` and `"-inf"` as in STAC, and names that are escaped twice.

**Test.** `test_any_detections_that_are_accepted_have_a_quick_look`, `test_an_infinite_nodata_is_described_as_it_is` and `test_a_band_keeps_a_name_that_looks_like_xml`.

**Cost.** Products with such a name or `nodata` have other bytes, and an earlier version cannot describe the latter.

**Empty parts.** A tester of that fix found that an empty line, hole or member of a collection still broke the quick look, and so the download. Those are not drawn:
`test_detections_with_empty_parts_have_a_quick_look`.
