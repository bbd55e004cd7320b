# A product deleted after a long outage

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed (L2).** Three of five sites were down until four hours after a job's deadline. The next leader failed the job at
once, and the stations deleted a product that they had held whole for five hours. Other jobs failed as "the cause is unknown", and no
`failure` named them.

**Found by.** The review at `3e71279`.

**Cause.** `JobController._evaluate` looked at the clock before it looked at the ground, and a new leader has no reports. The same
held for a leader that woke from a pause, for a job that had used up its reruns, and for a product that landed while a repair was refused.

**Fix.** Every decision to give up now passes through `JobController._give_up`. It does not fail a job whose product is on the ground,
or was within the hour. Nor does it before `FleetState.informed_s`: ten seconds of wall time after the leader began to listen, or an
hour if a station is silent. Meanwhile the leader reviews the plan, and logs what broke it.

**Tests.** `tests/simulation/test_long_outages.py` and `tests/ground/jobs/test_giving_up.py`.

**Cost.** A hopeless job may fail up to an hour later than it did, if the leader has just changed and a station is down.

**An hour was not enough.** The product landed while no site led, and what was in orbit expired. When a leader was back, the three stations that had the
product were down for three hours, and the job failed after one. `ground/jobs/landings.py` now knows where a product may have landed. While a
station that may have it is silent, its job is kept for its full four hours. A station that returns has time to report.

**A week was too much.** For a while, a job was kept for a week if two such stations were silent. That broke the promise of an end within four hours, and
needed only the loss of the leader and of the station of the downlink: the new leader cannot know that the product was never made. One such simulated job
failed after 168 hours, with about 6,200 `failure` events in the log. The week went once the bytes outlasted the job, as told below
(`test_a_job_whose_product_was_never_made_ends_in_time_though_two_stations_are_gone`). The cost is that the job above now fails, where the week had it
delivered. Each of its stations keeps the whole product (`test_a_product_outlasts_the_silence_of_all_the_stations_that_have_it`).

**The waits had no end.** Each began again with every new leader, every return of a station and every report of the product. So a job stayed under way for ever if
one station was gone and no leader lasted an hour, if a station came and went, or if one reported a product that never got to two sites. And a leader that was elected in the
last hour kept a job past its four hours, though it had heard all that could be heard. All the waits now end with the four hours, and 10 s of wall time for a product that has
just turned up. Only if no leader was listening by then is there more time. That counts from the first leader that is, since leaders write down when they
began (`ground/leader/hearings.py`). The tests are `test_leaders_that_come_and_go_do_not_keep_a_job_for_ever` and three in `test_giving_up.py`. The test of a product
whose station restarts had a leader that was there all along keep its job past the four hours. Its leader has now been away.
The cost is one write for each leader that inherits an overdue job, and that a product which is still crossing a slow line after the four hours must be reclaimed.

**Why the job must fail.** Take two runs in which the product lands at a station that then falls silent, and every other copy is lost. In one the station is destroyed. In the
other it is back a minute after the four hours, with its disk. Until then no other node gets a different byte, so ground control does the same in both. In the first it must end the
job by the four hours, and cannot deliver it. So it fails the job in the second as well, and an ending is for good. Each way round that gives up another promise:

| way | what it breaks |
|---|---|
| wait longer | the end within four hours, and for any finite wait the same two runs exist |
| deliver the job once the station is back | status never moves backward, and a client may have ordered the job again |
| serve the product of the failed job | the product answers 409 until the job is delivered |
| call the job delivered on the station's report | a delivered product is on two sites' disks, and can be fetched |

What can be done is to make those runs rare, and to keep the bytes. A station forwards a product to two sites at once, with or without a leader, and a satellite keeps its copy for a
repair until it has expired. So it takes the loss or silence of all of these. No data is lost by the failure: a job's outputs are needed only until it ends, and these are kept beyond that.

**The bytes stay.** `Ended` now says whether the job has failed. If so, a station moves its pieces of the product to a bucket of their own, and
`overfly reclaim` puts them together from one or more stations' folders. The test is
`test_a_station_that_was_silent_for_too_long_keeps_the_product_of_the_failed_job`. The cost is one more field in that message, and disk that is never freed.
Pieces that were set aside as unreadable were still deleted, then or once they had expired, and are now kept too
(`test_a_piece_of_a_failed_product_that_cannot_be_read_just_then_is_kept_too`). `reclaim` syncs its file, since the station's folder may be deleted next.
It also fell back on the product of a forgotten job with the same key, when the later job's was not whole. It now refuses
(`test_the_product_of_a_forgotten_job_does_not_stand_in_for_that_of_a_later_one_with_its_key`).

With no piece of the later job, it gave the forgotten one's product as "the product of" that key. A folder cannot know of the later job, but each piece has its own job's deadline and era. The answer now
says those, and `--due-s` asks for one job's product or none (`test_a_job_that_is_named_by_its_deadline_gets_its_own_product_or_none`). Three more faults were found on the way, each with a test in
`tests/cli/test_reclaim.py`. Pieces of two jobs from before and after a restore had the same names, and were joined into one file. One bad label hid a whole folder. And a station that never came back had
put nothing by, so `reclaim` said that its disk had nothing.

Kept pieces are never freed. A failed job leaves a station no more than the attempts of its product that came there, and any rule that deleted them would be the loss that this file is about.

The story of the planted bug "write without the fence" needed a woken leader that gives its job up at once. It now turns the wait off, so that the fence alone is tested.
