# The console showed old figures as live, and an unread list as empty

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by.** Independent testing of the console (model-run), as console 1 to 8.

**How it showed.** With its site's etcd stopped, the page said "live" and "Nothing has gone wrong" for over 30 s. Loaded during an outage, it said "No jobs yet". A deleted product kept its picture, an analyst saw no pause, and lost control sites left the pill green.

**Cause.** Nine loops read from the site and swallowed their failures. The pill looked at two of them, and no panel looked at any.

**Fix.** Each loop is a source that is current, old or unknown. Every panel and figure names its sources, and is greyed out with a note while one is not current. The pill shows the worst of all. `GET /v1/fleet` tells any token whether the site hears a leader and whether jobs are refused, from the leader's heartbeat.
A job's page goes on reading its record after the job has ended. A sign-in that meets an outage tries again. Dates have their year if it is another, and an observer gets no button. The smaller faults of that list are mended too.

**Tests.** `tests/api/test_console.py`, and `test_a_pause_in_admission_shows_until_it_ends` on real processes. The name of the download for the key `..`, a cancelled job's latency and the incidents on a phone have no test.

**Cost.** An open job's page makes one more call each second. The list of nodes is read every 2 s, and not every 5.
