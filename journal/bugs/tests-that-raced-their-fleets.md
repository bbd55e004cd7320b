# Two tests raced their own fleets

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by.** A full run of the tests on a busy host, and repeated runs afterwards. In both cases the test was wrong, and each keeps all its assertions.

## A deleted product's object stayed in the store

**How it showed.** `test_a_product_moves_to_the_store_once_that_works_and_is_served_saved_and_deleted` waited in vain for an empty store.

**Cause.** Two sites of the rehearsed fleet upload the same product at once, and the store now and then takes two seconds over the second upload. The test deleted the product after the first upload, saw the object go, and killed that fleet.
The second upload then landed. The store's own log of a repeated case shows the object made at 36.3 s, deleted at 37.0 s, and made again at 38.3 s.
A fleet that runs on deletes such an object again, as `test_an_upload_that_reaches_the_store_after_the_deletion_is_deleted_too` shows.

**Fix.** The test waits until every site has ended its upload. One of four rehearsals left an object before that, and none of twenty afterwards.

## A fault was due before its host ran

**How it showed.** `test_a_played_run_with_a_replaced_host_passes_the_check` never failed. But one of its records had a dropout that began 717 s late, and only an overrun on another host excused that.

**Cause.** The test gave its hosts 15 s to start. A host injects no fault until its nodes run.

**Fix.** The first fault is due after as long as the hosts took for their first start, and half a minute more.

## Not changed

`test_detections_are_drawn_outside_the_site_s_process` once got a 503, in a run in which 14 workers had been given two cores by mistake. The answer's length fits only "the geometry worker did not answer", which a site says after 60 s.
That worker needs several seconds of a processor to start. This was not reproduced.
