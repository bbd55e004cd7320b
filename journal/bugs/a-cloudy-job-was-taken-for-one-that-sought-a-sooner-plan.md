# A cloudy job was taken for one that only sought a sooner plan

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** After 8 s of slow hosts, a cluster's urgent jobs with `deliver_best` and cloudy looks got no plan for over two hours, while 270 newer jobs were admitted.

**Found by.** Independent testing of the core (model-run).

**Cause.** While repairs take turns, a request for a sooner plan is put off. The leader told such a request by its time, which was before the old plan's delivery. A cloudy job asks for such a time too, since it keeps half an hour in reserve.

**Fix.** The request says whether it is optional.

**Test.** `test_a_cloudy_job_settles_in_time_while_repairs_take_turns` in `tests/simulation/test_cloud.py`. It holds the turns on with a stand-in.
