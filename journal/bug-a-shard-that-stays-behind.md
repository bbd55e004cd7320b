# A shard that stays behind

## The problem

Swarm seed 2001436419 gave 150 jobs to a ground control whose work took twenty times as long as usual, under a clock that
could not be slowed. The last fault was over after seven hours. After 41 hours, jobs of the first hour had still not
ended, and clients had no answer.

The stream to a shard is a queue without a bound. A product is delivered only on fresh confirmations, and a client
tries again until it is answered in time. So a shard that was behind finished nothing, and all that it had not finished
came again. After eight hours it was 5,500 s behind. It could take about 4,200 messages and timers in 3,000 s, and got:

| kind | in 3,000 s |
|---|---|
| news of the stations | 1,320 |
| tries at submitting a job, with their timers | 1,100 |
| stations' repeated reports | 990 |
| jobs' timers | 840 |
| word that a node was heard | 710 |

## What was tried

| change | the seed |
|---|---|
| the age of the site's backlog is told only when it has changed much | news fell to about 200, but the lag still grew |
| a shard that is over a second behind gets no tries | the lag levelled off at 3,500 s, and no job ended in 16 hours |
| both | every job ended, after 31 hours |
| both, and a job that is collected looks less often while its shard is behind | as many timers as before, since each report sets one; dropped |
| both, and the tries come back one more with each heartbeat | every job ended, after about 36 hours; chosen |

A gate that is only open or shut lets all clients in at once, and their answers are then late again. The last design
clocks itself, since a shard that falls behind answers fewer heartbeats. Of 100 clients at a very slow shard, all were
answered within six hours, against 23 without any gate. A shard that is never a second behind has no limit.

To note trouble for each lost try was a mistake. That changed the news of the stations each time, and cost the shard as
much as it saved. It is now noted once for each heartbeat.

## What is left

The stations' repeated reports still pass without a limit, other than each station's own twenty a second. The inbox
merges them only while the site itself is behind. A shard that cannot bear that rate catches up slowly or never, and
surplus copies stay meanwhile. The cure is to keep reports in the inbox while their shard is behind.
