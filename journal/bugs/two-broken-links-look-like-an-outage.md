# Two broken links look like an outage

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** the swarm.

**How it showed.** In seed 50305073, two neighbours of a healthy satellite each missed a contact with it, two seconds apart. It was judged down, and `plan_broken` named a job that used neither link.

**Cause.** Two witnesses make a verdict. The satellite's own report came a second after it.

**Fix.** None yet. Until that report comes, the evidence is that of a real outage. To hold the failure back, ground control would have to remember the verdict across the repair, and log it once it is borne out.

**Tests.** `tests/known_issues/test_two_broken_links.py`, an expected failure.

**Cost.** A needless repair, and a failure event that names an untouched job.
