# Tests in two pools, and equal logs

## CI took 29 minutes

Twelve workers ran all tests in one queue, since more would have starved those that start real fleets. That used a third of a machine of 32 cores.

We ran the two kinds apart, once, beside other work:

| tests | number | worker seconds | cores | workers | wall time |
|---|--:|--:|--:|--:|--:|
| without real fleets | 5,977 | 7,040 | 16 | 16 | 9.1 min |
| with real fleets | 238 | 8,695 | 16 | 12 | 16.1 min |

The second pool's work would fit in 12 minutes. The rest was its tail: three tests of earlier releases came last, and each first compiled that release's kernels for three minutes, one after another under one lock.
We had guessed that simulations were most of CI. They are under half.

So the real fleets get 18 of 32 cores and 15 workers, the files with the longest tests go first, and earlier releases compile from the start on the other pool's cores. The linters and the manual run beside the tests.
`worksteal` hands out runs of neighbouring tests, which defeats any order, so that pool hands them out one at a time. [The results](results.md) have the time that this takes.

`mkdocs build --quiet` would shorten the log. We left it out, since it also hides the warnings on which a strict build fails.

## Equal logs

`python -m tests.swarm compare OLD [NEW]` replays seeds with each commit's own swarm, and shows the earliest line in which the records differ. A digest would only say that they do.
It starts a process for each seed and tree, which costs a few seconds each, and so needs nothing of the older commit but `replay`. Its first use showed that the map's return changed none of 24 seeds.
