# A mosaic with a parameter named `missing` got 500

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**How it showed.** An invalid mosaic with `"parameters": {"missing": "x"}`, sent under a key that was taken, got 500 at every site.

**Found by.** Independent testing of the fixes (model-run).

**Cause.** A step keeps its `missing` ground as a parameter. The parser for any fleet checked no parameters, so the user's text was decoded as that ground.

**Fix.** A mosaic has no parameters in any fleet, so that parser refuses them too.

**Test.** `test_no_fleet_takes_a_mosaic_whose_parameter_passes_for_its_missing_ground` in `tests/imaging/test_missing_parts.py`.
