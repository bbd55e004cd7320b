# A piece had one holder for nearly three hours in a surge (open)

**How it showed.** In a tight fleet with faults, noise and a surge, `step5` of `job-5` lost its copy on s-002 at 4,800 s, and had only s-007 until 15,118 s.

**Found by.** The swarm, seed 4921893.

**Cause.** Not traced. The seed passes at `4966c4d`, where other jobs are admitted, so a later fix may have caused it or only brought it out.

**Fix.** None has been tried.

**Test.** `test_a_lone_piece_gets_a_spare_in_a_tight_fleet_under_a_surge`, which is expected to fail.
