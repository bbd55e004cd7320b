# Failed reads and deletions raised no alert, and held up all the rest

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** A frozen store hung a download for two minutes, with no alert (storage 9). A store without the bulk call never deleted anything (outside 4). One object that could not be deleted or uploaded stopped all later ones (K55). By reading, an upload could land after its deletion.

**Found by.** Independent testing of storage and against public reports, and a review of the code (all model-run).

**Cause.** Only uploads had a duty that retried and reported, and it stopped at its first failure. The reaper waited for the store, and swallowed its errors. The library sent each deletion as a bulk call.

**Fix.** The reaper only queues a deletion on its disk. Uploads, deletions and questions are three duties, each of which goes through all its chores and raises the alert. Objects are deleted singly, and again two minutes later. A read gives up after ten seconds of silence.

**Test.** `test_an_object_that_cannot_be_put_or_deleted_is_reported_and_holds_up_no_other`, `test_an_outage_is_reported_while_there_is_nothing_to_upload`, `test_an_upload_that_reaches_the_store_after_the_deletion_is_deleted_too`, and `tests/runtime/node/test_s3_client.py`.

**Cost.** Each site asks the store one question every 20 seconds, and sends twice as many deletions.
