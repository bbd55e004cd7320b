# A second copy can take a job's booked room

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** A review of the documents (model-run), as K57, and independent testing of full disks (model-run).

**How it shows.** In orbit, a satellite that reaches no leader takes a lone piece into room that a job has booked. On the ground, the copies that replace a lost site's take room that admission had counted on. The job is then late or fails, and a `failure` names it with the lost node.

**Why it is open.** In both tests the only room that can be reached is booked. So either saved data keeps one holder, or the job gives way. In the ground's test two disks have room for one more copy each, and the two products need three. Saved data comes first, since a job can be repeated. Admission could keep room for the loss of a whole site, which would leave a fifth of every disk unused, and would not cover a second loss.

**Test.** `test_repairs_leave_the_room_that_an_admitted_job_needs` in `tests/simulation/test_full_disks.py`.
