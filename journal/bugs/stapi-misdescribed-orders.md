# STAPI misdescribed some orders

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** An order that a restore or `accept-loss` had kept without its steps got 404, while sending it again got 409, so its client never learned why it failed.
A mosaic of detections was linked as a GeoTIFF. Under faults, `tasked` and `processing` were dated up to 144 s before the capture.

**Found by.** Testers of the operator's tools and of the clients, on real processes. The media type was found by reading the code.

**Cause.** An order was a job whose last operation is a recipe, and such a job has none. The media type was a constant, and the times were the plan's.

**Fix.** A job without steps counts as an order, with the product `unknown` and an empty geometry. The type follows from the steps, and a reported time goes before a planned one.
A job that is found again is dated by that moment, and no longer by the epoch, which had put it last in every list.

**Tests.** `test_an_order_whose_steps_were_lost_still_says_how_it_ended`, `test_an_order_has_the_type_of_its_product_and_the_times_of_its_real_capture`.

**Cost.** A native job whose steps were lost is listed among the orders too. If its owner was lost as well, only operators and observers see it.

Its analyst then still got 404, as for anybody else's order, though 404 means that a key was never admitted. Both now get 403, as in the native API: see
`test_only_an_order_that_was_never_admitted_is_not_found`. A test on real processes had expected the 404, and now expects 403.
