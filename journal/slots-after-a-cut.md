# How long a repair books a step after a cut

**The problem.** A battery cuts a slow step short once it has outlasted its job's slots. The repair then guessed at a longer slot, [2.25 times at most](bugs/slow-step-was-cut-twice.md).
In the test's job it booked 1,890 s for a step that needed 2,153, although the satellite had nothing to do for an hour before its pass. The second cut failed the job.

**Options.** Each bisects for the widest margin, up to five times, for which there is a plan. They differ in how late that plan may deliver.
Each was played on 129 simulated jobs of two or three slow steps, alone on a fleet with small batteries. Without cuts, all are delivered.

| how late a wider plan may deliver | failed | `battery_low` events | median delivery, s |
|---|--:|--:|--:|
| before: a ladder of nine guesses, for late jobs only | 3 | 153 | 16,290 |
| a late job until it must end, and others get no wider slots | 1 | 141 | 18,056 |
| a late job until it must end, and others until their deadline | 1 | 126 | 16,121 |
| **no later than it would anyway, unless it is late or could not outlast another cut** | 1 | 142 | 16,132 |

The third has the fewest cuts, but it would use up the slack of a job that is on time, and hold a busy fleet's energy for that long. The last was chosen, since idle time costs its job nothing.
On 132 other jobs, which played no part in the choice, failures fell from two to one, and the median delivery rose from 16,637 to 17,259 s.

**What is left.** The two jobs that still fail each have three steps, of which the first takes over an hour. After one cut, the hours of sunlight that are left allow no wider slots. That first cut cannot be avoided, since the energy beyond a job's
slots may be promised to a job of which the satellite has yet to hear.
Since then, later slots [are lengthened once the slow step has ended](bugs/later-slots-were-known-to-be-short.md).

**Cost.** Up to six more searches for each repair of a job that has had a cut, where a late job had up to nine and others none. Such a job holds longer slots.
That was too dear on Kestrel, so a job that is on time [now gets them only if it has idle time](repairs-in-a-crowded-queue.md).

**Test.** `test_an_idle_fleet_without_crosslinks_delivers_a_job_that_is_cut_short_twice`.
