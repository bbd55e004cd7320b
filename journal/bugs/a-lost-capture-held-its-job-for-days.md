# A lost capture held its job until after the deadline

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** independent testing of products and figures (model-run).

**How it showed.** A job's window had closed, and its camera had restarted or had lost the capture. The job failed only an hour after its deadline, and held up `download --new` until then.

**Cause.** [A camera that has restarted](a-saved-capture-was-given-up.md) cannot say that it sent nothing on, so nothing ended the wait.

**Fix.** Each holder that is up reminds ground control every half hour. So the job fails once a leader has found no repair and no holder for four hours. It still waits while a station is silent, or a satellite that had a part in the job or has met the camera since. The reason says "was lost" if the capture is known to have been taken, and otherwise leaves both open.

**What failed.** The first try counted the camera's last report from before its disk was erased, and so waited as before.

**What is left.** A silent satellite may have the only capture there will ever be, so the job waits for it. The rule misses a holder only if that got the data by a detour of several hops, has never been heard about it, and stays silent for four hours, and if all other copies are lost too.

**Test.** `tests/simulation/test_closed_windows.py`.
