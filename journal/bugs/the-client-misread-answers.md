# The client misread answers

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**How it showed.** Four ways.

- With a `--url` that ended in `/console/` or `/v1`, `overfly status` said of a delivered job that it was not found, with exit 4.
- A 408, or a proxy's 429, was taken for bad input, and no other site was tried.
- A list of jobs or of the trail since `inf` had everything in it.
- `Client.wait` ran past its `timeout_s` by up to `retry_for_s` and a round of tries if the sites had stopped answering.

**Found by.** A tester of the clients: the first on real processes, the others reading the code.

**Cause.** Any 404 meant that a thing was not there, and any other 4xx that the request was wrong. An infinite parameter was left out
as setting no limit, whatever it meant. And each poll of a wait had the patience of a call of its own.

**Fix.** A site gives one reason for any path that it does not serve. A 404 with that reason, or one that is not Overfly's, is an error
about the URL. After a 408 or a 429 the client tries again. Only a time that sets no limit is left out, and the site refuses any other infinite one.
After its first record, a wait gives its polls only the time that is left, and at least 1 s for each site.

**Test.** `test_a_url_with_a_path_is_not_taken_for_a_job_that_was_never_admitted`, `test_a_request_that_came_too_slowly_or_too_soon_is_sent_again`,
`test_an_infinite_time_is_left_out_only_where_it_means_no_limit`, `test_a_wait_ends_at_its_timeout_though_the_sites_have_stopped_answering`.

**Cost.** A wait that times out while no site answers returns the last record that it got. A site of an earlier version gives other reasons for
its pages, so its 404 for a wrong URL may still be misread.
