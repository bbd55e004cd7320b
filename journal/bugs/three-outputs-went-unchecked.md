# A long error, a nested feature and a plan named `.gz`

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** A plug-in's error of 20 MB went into the log whole. A detection with a Feature as its geometry made a product that was no GeoJSON.
`overfly contacts -o plan.csv.gz` wrote plain text, which `overfly route` could not read.

**Found by.** A tester of the clients' tools.

**Cause.** Only a job's reason was cut short. GEOS reads a Feature wherever a geometry may be. Only the reader heeded the suffix.

**Fix.** The log gets the first 4,000 characters. Such a detection fails its job with a reason. Such a plan is gzipped.

**Test.** `test_a_plug_ins_long_error_does_not_flood_the_log`, `test_a_feature_in_place_of_a_geometry_is_refused`, `test_a_contact_plan_that_is_named_gz_is_gzipped`.

**Cost.** None.
