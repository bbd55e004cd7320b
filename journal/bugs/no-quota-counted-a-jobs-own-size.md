# No quota counted a job's own size

**Mechanism.** Security. **Harm.** Other broken promise.

**Found by** independent testing of ground control at its limits (model-run).

**How it showed.** One analyst's 120 valid jobs of 1 MB kept over 5 GB in the five sites, and their quota allowed 10,000.

**Cause.** The quota counted jobs and their modelled data. Every site keeps several copies of each live job and its plan in memory, and a plan repeats its steps' names.

**Fix.** An analyst's live jobs may take 100 MB, counted as their encoded size and 200 bytes for each step's part of the plan. A quota of over 10,000 jobs raises that in proportion.

**Test.** `test_large_jobs_use_up_a_quota_by_their_size` in `tests/simulation/test_quotas.py`.

**Cost.** An analyst whose jobs have over about 30 steps on average is stopped before 10,000 jobs. The copies are no fewer, so one analyst at the limit still takes about 4 GB across five sites.
