# An acknowledgement was counted twice

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**Found by** CI, where `test_a_client_that_waits_gets_its_answer_whole_however_often_it_is_asked` once hung (K81). Six loops of that test on four cores hung again within two minutes.

**Cause.** A site waits until its client has acknowledged bytes beyond all that were written. It read the bytes in flight, and then the bytes acknowledged.
An acknowledgement between the two reads was in both, so the site waited for bytes that it had never sent. A real client got a needless 503 after four seconds. The test lifts that limit, and so hung.

**Fix.** The site reads the acknowledged bytes before and after, and counts again if they differ.

**Test.** `test_an_acknowledgement_that_comes_while_the_site_counts_is_counted_once`.

**Cost.** Two more system calls for each sign of life.
