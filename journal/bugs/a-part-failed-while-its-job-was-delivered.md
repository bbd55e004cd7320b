# A part failed while its job was delivered

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** Desk 1 and K18: parts ended as "not admitted", and their jobs were then delivered, or cancelled by the desk.

**Found by.** Independent testing of the order desk (model-run), and a review of the code (model-run).

**Cause.** The clerk looked a part's key up, found no job, and gave the part up. A try could be on its way at that moment.

**Fix.** A try is written into its order before it begins. A part with an open try is first marked as given up, after which no desk vouches for a try.
The clerk then submits, under the same key, a job whose window is over. That waits for a try which is being decided, and its refusal overtakes all
others, by the rule of the tickets. So the answer is either the part's job or proof that none can come. The desk no longer cancels the job of a failed
part.

**Failed attempts.** With the added write, a large order cost a standing order a period. To write less, and in turns, did not cure that. The clerk
started errands only once it had caught up with all changes, and now does so after each batch.

**Test.** `test_a_part_whose_job_is_being_admitted_as_its_time_ends_is_delivered` and
`test_a_try_that_is_held_up_until_its_part_has_ended_makes_no_job` in `tests/desk/test_clerk.py`. The seeded test there now asserts that a part
without a job has none, which 11 of its 40 seeds broke. Its stand-in for ground control has learnt the tickets.

**Cost.** A part has two more fields. Each round of refused tries takes another write. Each part in doubt adds one refusal to the log, and stays
`waiting` while no site leads.
