# A lack of files crashed a site

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**Found by** independent testing of ground control at its limits (model-run).

**How it showed.** With `ulimit -n 1024`, 150 analysts with six open quotes each crashed a site two or three times in 45 s.

**Cause.** The limit on connections allowed one more file for each. But a request keeps its connection to the site or the desk after its client's has been closed, and a batch has many.
Any error in a request then ended the process. The commonest came from opening the clock's file anew for each reading.

**Fix.** Relayed requests have shares of the files of their own, and the clock is opened once. `api/containment.py` answers an error of the system with 503, and a bug with 500 and an `internal_error`.
A desk that cannot be started is tried again. A killed process cannot say how it ended, so its parent now writes that to the log.

**Test.** `tests/api/test_failing_alone.py`, and `test_the_logs_say_how_each_killed_process_has_ended` in `tests/cluster/test_failing_disks.py`.

**Cost.** With 1,024 files, a site works on 256 requests at once, and its desk on 128. Others wait a second for a place, and then get 503.
