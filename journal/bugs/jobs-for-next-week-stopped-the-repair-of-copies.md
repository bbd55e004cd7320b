# Jobs for next week stopped the repair of copies

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by.** Independent testing of the fixes for copies and overload (model-run).

**How it showed.** Five sites had disks of 700 MB, and seven jobs were booked for five days ahead. One site then went silent. After 50 minutes six products of ten still had one copy, and three sites were not ready, though every disk had 493 MB or more free. No release had this bug.

**Cause.** It came with the fix of [Copies took the room of an admitted job](copies-took-the-room-of-an-admitted-job.md). Every site kept room for the products of all open jobs, however far off those were. Admission asks for that room at only as many sites as a product has copies, so the other sites could be promised more than they had, and then took no copy of any size. A disk that was smaller than the others got there before any job was refused.

**Fix.** The leader adds up the coming bytes by the hour in which they are made, and promises only those of the next six to seven hours. When a site states that a copy waits, the leader excuses it from keeping room for all the products, unless it is one of the sites that those products need. It still keeps room for what plans bring to it.

The first version made the promise only to the two roomiest sites. When one of those was lost, a third began on the lost copies before it had heard that the promise was now its own, and the admitted job failed. So every site keeps the room until it is excused.

**Cost.** On a disk that is short of room, a copy waits a few seconds for the leader's word. A copy may take the room of a job that is further off. New jobs are then refused, and that job may fail if nobody makes room in the hours that are left. Where the disks cannot hold both a copy and the jobs of the next hours, the copy still waits.

**Test.** `test_a_lone_product_is_copied_into_room_that_is_needed_only_in_five_days`, `test_a_copy_takes_room_that_an_admitted_job_can_find_at_other_sites` and `test_a_disk_that_is_too_small_for_the_admitted_jobs_takes_a_copy` fail without the fix. `test_the_room_of_a_later_job_is_kept_once_its_time_is_near` fails with its first version.

**Why the later job still fails.** Where the disks cannot hold both the copies and that job's product, there are three ways, and each breaks a promise.
To keep the job's room leaves a delivered product on one disk for days, which was this bug. To give the room back later deletes one of a product's two copies, which no node may do.
To let the job fail loses nothing: new jobs are refused for hours before, which names the disks, and `overfly reclaim` can read its product from the stations. So that stays, and `tests/known_issues/test_later_jobs_room.py` shows it.

That test's disks have room for two more copies, and the two products need three. So no placement keeps both promises. The job is not left in the dark: it is moved off the lost site, a `delivery_held_up` names it and that site hours before its deadline, and its reason says where to reclaim the product.
`test_a_later_job_whose_room_has_gone_to_a_copy_is_moved_and_named` holds that.
