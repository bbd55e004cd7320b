# Two broken links looked like an outage

**Mechanism.** Blame. **Harm.** Wrong answer.

**How it showed.** In seed 50305073, two neighbours of a healthy satellite each missed a contact with it, two seconds apart. It was judged down, and `plan_broken` named a job that used neither link.

**Found by.** The swarm.

**Cause.** Two witnesses make a verdict. The satellite's own report came a second after it.

**Fix.** If a verdict rests on just two open contacts that have broken, the jobs' reviews wait ten seconds. A healthy satellite reports those contacts as soon as its neighbours do, which clears it, and no outage is kept on record.

**What failed.** The wait alone passed the test, and not the seed. The verdict was lifted in time, but stayed as an outage of 23 s, and that broke the plan.

**Test.** `tests/ground/jobs/test_two_broken_links.py`.

**Cost.** Some repairs after a real outage begin ten mission seconds later.

**What remains.** A satellite with no third link cannot report in that time, and is then out of reach as if it were down.
