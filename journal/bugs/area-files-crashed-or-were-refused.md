# Valid area files crashed the worker, or were refused

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**Found by** independent testing with public reports and files (model-run), as outside 11 and 13.

**How it showed.** An accent in a `.prj` ended the worker. CGCS2000, a bare WGS 84 ellipsoid and a GeoPackage with mandatory heights were refused.

**Cause.** Only some of the reader's errors were caught. PROJ lists no shift for some modern datums, and pyogrio has no name for that kind of layer.

**Fix.** Any error of the reader is a refusal. A `.prj` is made UTF-8, and heights are switched off in the worker's copy. A datum on WGS 84's or GRS 80's ellipsoid counts as WGS 84 if no shift is known.

**Tests.** `test_a_shapefile_on_any_modern_datum_is_read_under_any_name` and `test_a_geopackage_may_require_heights_of_any_shapes`.

**Cost.** Such a datum is off by its unknown shift, usually a few metres at most.
