# A download overwrote the user's own STAC file

**Mechanism.** Orders and the catalogue. **Harm.** Lost data.

**How it showed.** `overfly order --aoi port.json --key port --download .` replaced `port.json`, a saved STAC search, with the product's item.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** Any file that had `stac_version` was taken for Overfly's own.

**Fix.** It must have `overfly:attempts`.

**Test.** `test_a_download_replaces_an_earlier_stac_item_but_not_the_area_of_the_same_name`. Its earlier item now has that property, and the one without must be kept.

**Cost.** None.

The same tester found by reading that `download -o x.tif` replaced the user's own `x.png` if there was any `x.tif`. That must now be a product:
`test_a_download_to_a_named_file_does_not_replace_the_picture_beside_it`.

**Again.** A tester of that fix found that a user's collection of Overfly's items was still overwritten. The file is now parsed, and must itself be such an item. The same test shows it.
