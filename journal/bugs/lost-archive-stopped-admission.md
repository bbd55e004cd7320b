# A lost archive stopped admission for good

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed** (C31). No site had a segment of the archive. New jobs got 503, and `overfly accept-loss` said that nothing was lost.

**Found by.** The review at `3e71279`.

**Cause.** The command knew only of lost job records.

**Fix.** If the records are there, the call goes on to the leader. It asks every site for the segments that it lacks, and notes those that none has
in the head as given up, with an entry in the audit trail. They count as empty from then on. Jobs whose products are on a disk get a record again, and jobs under
way and tokens are not touched. Accepting a loss of the records gives up such segments too.

**Test.** `test_a_lost_archive_can_be_given_up_and_nothing_else_is`.

**Cost.** A new field in the head, and a new message between sites. Where nothing is lost, `accept-loss` now needs a leader to say so.

**Found later.** The rows of the lists' index outlived a segment that was given up, since only the segment says which they are. A job that got a record again was
then listed twice, and one that did not was listed though its key answered 404. After a loss, a list now holds each row against the index by key, which costs one more
read for each job (`test_a_list_has_no_job_of_a_segment_that_was_given_up`).
