# A shard that stays behind

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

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

## The stations' repeats

That left the stations' repeated reports, which had no limit but each station's own twenty a second. To show it, 100 products
wait on the ground while a shard is slowed to 8 ms for each message or timer, which is fifty times its usual cost.

| design | result |
|---|---|
| no flow control | 1,677 s behind after five hours, and growing; nothing delivered |
| repeats are timed by a clock that stands still while the shard is behind | 57 to 109 s behind for good; nothing delivered |
| and that clock then starts slowly, and also spaces the shard's own requests | all delivered within 40 min, and within five hours at 20 ms; chosen |

The second row was a wrong guess. The repeats had stopped, but the jobs' own timers, a hundred a second, kept the shard
just too far behind for any confirmation to be fresh.

The shard itself counts the time, and the leader's heartbeat brings the count to the stations. So it does not matter where on
the way the reports wait, and the stations save the work of making them. Two designs were dropped on paper. Holding reports in the
leader's inbox covers only one queue. Repeating a report as soon as the last has been read keeps a slow shard's queue full for good.

A command or a poll is likewise not sent again until the telemetry of the time at which its answer was due has been read. A command's one
second copy still leaves on time, since it would otherwise be too late for its capture.

The cost is that a report which was really lost is repeated later under overload, and so is a command. The report of a station that is
silent or has restarted expires as before. A shard that is never a heartbeat behind behaves as it did.

On real processes, each report also went over all the sums of products at its site, to drop old ones. That is now done only when their number has doubled.
