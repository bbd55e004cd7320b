# Triage after a mass failure

**The problem.** When a tenth of the satellites lose power at the peak, hundreds of repairs come at once. They went in order of arrival, counted in full against
new jobs, and lost most of their plans to each other. `python -m benchmarks mass_failure` shows it in simulation, with ground control charged for its work.
At three times Kestrel and speed 60, admission all but stopped for 28 minutes, and 69% of the repairs' planning was thrown away.

**Why plans were lost,** in a trace at three times Kestrel:

- Of 490 commits that failed, 201 would have fitted. They only used room which another change had freed, and which was not yet saved. Such a plan now waits for that write.
- The other conflicts are local. Two new jobs that were planned side by side conflicted 65 times in 100 within 3°, 27 within 20°, 10 within 40°, and never beyond 80°.
  For repairs the rates are lower, and fall off more slowly. So only two repairs for one neighbourhood are planned at once.
- Once those were fixed, 84 repairs still came too late for their own start. Half as much lead time again, while repairs are waiting, left 19. That run also had only one rival.

**Results,** one run each. Times are mission minutes. The later runs also have other changes of the same day, and the one at three times lacks the longer lead time.
CPU times are from a busy host, so only their shares are given.

| before, and after | Kestrel, speed 120 | Kestrel, another map | three times, speed 60 |
|---|---|---|---|
| the longest wait for an admission | 10.0, 1.8 | 8.8, 0.8 | 39.8, 1.5 |
| tries for each repair | 1.39, 1.16 | 1.38, 1.16 | 2.33, 1.28 |
| share of the repairs' planning that was lost | 43%, 23% | 47%, 28% | 69%, 36% |
| a repair's wait, median | 1.5, 1.0 | 1.2, 0.8 | 3.1, 1.2 |
| and p99 | 5.5, 9.3 | 4.6, 7.8 | 10.1, 13.1 |
| p95 of the jobs' waits | 79.8, 84.1 | 72.9, 69.4 | 67.1, 57.9 |
| refused | 11, 9 | 3, 2 | 2, 9 |

No job was late or failed in any of them. The cost is that the last repairs wait three or four minutes longer.

**What lost.**

| idea | result |
|---|---|
| one repair at a time for a neighbourhood | at three times, 128 conflicts against 199, but the queue of repairs lasted some ten minutes longer |
| four at a time | on Kestrel, 32% of the repairs' planning lost against 23%, and p95 85.4 against 84.1 |
| a head start of 2.75 s for urgent jobs | in a flood, routine jobs were turned away for over 10 s. They have 1.75 s, and a share of the workers |

**What is left.** Mending a repair's lost plan costs about as much as making it. The effect of ordering by slack was not measured by itself, since no job in these runs was near its deadline.
Nothing was run at ten times Kestrel.
