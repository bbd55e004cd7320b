# A holder that heard nothing waited 75 minutes

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**Found by.** A review of the documents (model-run), as K5.

**How it showed.** While no site led, a satellite whose other holder was lost made no second copy for 75 minutes. If its neighbours had no spare room, it then waited another half hour for a loan that could not come.

**Cause.** It trusted silence for as long whether or not news of a loss could reach it, and found out whether a leader was there only after a spare had been refused.

**Fix.** A holder that has had no word of a copy, and none from ground control, for 20 minutes asks both. If neither answers, it offers a spare after 40 minutes, and the wait for a loan has by then almost passed. While a leader answers, nothing changes.

**What failed.** A shorter belief alone, of 45 minutes, gave the test's copy after 78, because of the wait for the loan.

**Tests.** `test_while_no_site_leads_a_holder_that_gets_no_answer_sends_a_spare_within_the_hour`. `test_a_holder_that_hears_nothing_of_the_other_copy_leaves_a_spare_unasked` pinned the old time, and now pins the new one.

**Cost.** A question and its answer every 20 minutes, for a holder that hears nothing else. Some wait must remain, since only silence can show a loss to a satellite that nobody can reach. One without any working neighbour has nowhere to put a copy.
