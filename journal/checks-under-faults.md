# The promises of 0.2.0, checked from outside under faults

Fleets of 24 satellites and six stations ran on real processes, under load and seeded faults. All that their clients sent and got back was recorded,
and held against the promises by a check that shares no code with the nodes. The host had 32 cores, and a load of 40 to 300 from other work.

## What is promised of the new parts

| part | promise |
|---|---|
| reads through Raft's log | Status never moves backward, and a revoked token never works again, also at a site that wakes. |
| witnesses | Sites that have all restarted answer 503, and say why, until a plain station is heard. `accept-loss` then gives nothing up. |
| probes with large packets | A site whose path loses large packets counts as cut off, and the others serve. Not checked here. |
| sequencer and shard | A change of leader loses no job, admits no key twice, and keeps quotas, pauses and outages. |
| limits on bursts | No burst deposes the leader. No job is admitted once its client has left, unless it was being written. |
| codec and eras | A restart or a recovery forgets nothing. After a restore, ended jobs are as they were, and no key is free again. |
| signed outputs | Pieces stay valid when the first token is replaced. Forgery and fragments were not checked here. |
| holders | Saved data has two holders, outlasts any one satellite, and leaves the stores when its job ends. |
| products | A third site stands in for one that cannot read. A site is ready only with all its products, but for those that are lost for good. |
| preconditions | A try that was given up undoes nothing, also behind a proxy, if it names a version or confirms. |

## Runs with mixed faults

| commit | seed | fleet and options | calls | faults | verdict |
|---|---|---|---|---|---|
| `e493f837` | 8101 | plain | 44,334 | 173 | held |
| `e493f837` | 8102 | ground, eight hosts | 22,886 | 159 | held |
| `e493f837` | 8103 | plain, speed 10 | 33,674 | 152 | held |
| `e493f837` | 8104 | plain, two disks at once | 44,443 | 175 | held |
| `e493f837` | 8105 | weather | 48,918 | 173 | held |
| `e493f837` | 8106 | large products | 26,850 | 158 | held |
| `e493f837` | 8107 | flight limits | 46,936 | 177 | held |
| `7a5ebc73` | 8108 | ground, three sites | 31,821 | 125 | **the restore broke its promise** for 40 jobs |
| `5940db06` | 8131 | plain, eight hosts | 41,368 | 154 | held |
| `5940db06` | 8132 | ground, flight limits and weather | 52,623 | 162 | **the same fault of the restore**, for 99 jobs |
| `9849feec`* | 8108 | ground, three sites | 34,859 | 121 | held |
| `9849feec`* | 8132 | ground, flight limits and weather | 47,673 | 170 | held |

\* With the fix of the restore, but before the rules for lone pieces last changed. No run here has those changes.

## Aimed runs

| commit | seed | what | calls | faults | verdict |
|---|---|---|---|---|---|
| `e493f837` | 8114 | ten bursts of 150 or 2,000 orders; in seven the leader is killed or paused | 64,927 | 12 | held |
| `7a5ebc73` | 8122 | the same | 62,600 | 12 | held |
| `e493f837` | 8116 | products lost for good, then sites killed and replaced | 10,714 | 35 | **not ready for 180 s**, with three sites out at once |
| `e493f837` | 8120 | the same, with at most two sites out | 12,845 | 60 | held |
| `e493f837` | 8115 | read errors during a rolling replacement | 6,862 | 21 | held, but half of it hit a site without products |
| `e493f837` | 8117 | the same | 8,407 | 23 | likewise |
| `e493f837` | 8119 | the same, at sites with products | 8,451 | 21 | held |
| `e493f837` | 8111 | all sites restarted four times while the plain station is down | 27,925 | 27 | held, apart from the 20 alarms that this state is meant to raise |
| `e493f837` | 8113 | four restarts with `--new-token`, with jobs under way | 33,320 | 34 | held; no piece was rejected |
| `e493f837` | 8112 | nginx holds and replays changes | 6,357 | 19 | no verdict: the operator's calls were not in the record |
| `e493f837` | 8118 | the same | 5,796 | 18 | one refusal for a pause, made by a try that was not in the record |
| `7a5ebc73` | 8121 | the same, with every call recorded | 6,241 | 18 | held |

No burst without a fault caused an election. Of the jobs whose clients heard no answer, 129 were admitted. Each was within 0.3 s of its client's leaving,
or 1.4 s if the leader was paused. Their `admitted` events at first seemed to show 8 s, but a paused leader logs only when it wakes.

Behind nginx, no try with `If-Match` or `Overfly-Confirm` undid a later change. As a control, a client that sent neither, through a proxy that adds no header,
had all three of its later changes undone. That is the stated limit.

## What was found

**`restore --events` delivered jobs that were under way in the backup.** A change had made it act as `--disks` does. All 40 jobs had their true endings and bytes,
so no data was at risk. But the last release promises that such jobs are failed, and [that choice had been made before](bugs/restore-left-the-disks-behind.md).
The test that held it had been rewritten with the change. Both are back. The cost is that an operator who gives only `--events` must restore again to have those jobs delivered.

**Four of five sites were up, none served, and nothing said why.** One site was down, and two others restarted. A member of etcd never restarts, so two voters were left,
and a recovery needs every site. That wait is a stated limit, and service came back within 6 s of the fifth site's start. But each site said only that it heard no leader, and the advice for the alert
was to bring back a majority. Now `/readyz` names the sites that are awaited. Other 503 answers keep their reasons, since some tell the client with which key to ask again.

**Left as it is.** `accept-loss` leaves no entry in the audit trail when it only tells sites to go on without a witness. For the first 20 s of that wait, the 503 gives only the general reason.

## On the release's code

Four runs of four minutes at `46979328`, beside the test suite. Every rule held in each.

| seed | options | calls | faults |
|---|---|--:|--:|
| 9201 | `plain`, on hosts | 35,467 | 137 |
| 9202 | `mixed` | 41,165 | 152 |
| 9203 | `ground` | 39,645 | 143 |
| 9204 | `flight`, at speed 10, with only 8 deliveries | 39,616 | 142 |
