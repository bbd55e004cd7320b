# STAPI called detections an image

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** An order joined the detections of a plug-in. In a fleet without that plug-in, as after a restore, its link to the product had the type of a GeoTIFF.

**Found by.** A tester of the operator's tools, reading the code.

**Cause.** An unknown operation was taken to yield a raster.

**Fix.** The link then states no type. The download has always taken its type from the product's bytes.

**Test.** `test_an_order_states_no_type_for_the_product_of_a_plug_in_that_the_fleet_no_longer_has`.

**Cost.** None.
