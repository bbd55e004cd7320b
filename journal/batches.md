# Batches, and a thousand customers

**The problem.** A customer with thousands of jobs had to send each by itself, and to cope with the 503s. Two of an analyst's jobs were planned at a
time, and the default quota stopped them at 100 jobs, however idle the fleet was. Each new token rewrote the table of all tokens, and each change decoded it twice.

## Where a batch lives

A batch stays in the API process of its site, which submits its jobs singly, 16 at a time. Ground control knows nothing of batches, so keys, quotas, tickets
and failover need no second set of rules. Two other designs were dropped on paper:

- **A queue in the records** would admit jobs after their client had left, and would need expiry, cancellation and backups.
- **One message to the leader** would put work that grows with a client's input on the leader's loop, and would have to be divided among the shards.

Two rules nearly went missing. A witness must know of a change before its client does, which was checked when a response began, so once for a whole batch.
It is now checked for each job. And each job needs a new sign of life from its client, which the first bytes of the response could no longer give.

## The default quota

A new token may have 10,000 jobs, and a fair share of storage. The fair share of processors, links and cameras stays at a quarter of what is free, since
[larger shares shut the next analyst out](quotas.md). On an idle Kestrel, one analyst now gets about 790 reference jobs in at once, and an operator 2,190.

## Crowds

At first every client that was turned away came back after a second. With 3,000 of them on four cores, the sites and their API processes took 259 s of CPU
from their start, while the planners got 105 s and answered 505 jobs. `Retry-After` now grows with the crowd, up to 10 s. That is still within the 20 s for which a first try is remembered.

## Figures

`python -m benchmarks customers`, on Kestrel with 32 cores to itself. The first two columns are three runs on three maps, at speeds 10, 1 and 10. The others are one run each, at speed 10.
No run had an election. In the crowds, all 5,000 streams stayed open and told of every admission.

| | an analyst's batch of 3,000 | 1,000 customers, a job each | an operator's batch of 3,000 | 1,000 customers, three jobs each |
|---|---|---|--:|--:|
| all answered, s | 62, 54, 52 | 33, 32, 30 | 103 | 105 |
| admitted | 794, 773, 793 | 967, 966, 970 | 2,190 | 2,096 |
| another's urgent job, median s | 0.14, 0.16, 0.17 | 0.25, 0.32, 0.22 | 0.16 | 0.21 |
| and p99 | 0.69, 0.63, 0.91 | **2.7, 3.4, 3.0** | 0.60 | **2.9** |
| CPU s of the planners | 213, 176, 160 | 263, 251, 225 | 811 | 815 |
| of the five API processes | 62, 51, 47 | 62, 60, 56 | 101 | 172 |
| of the leader | 22, 19, 18 | 19, 18, 18 | 33 | 50 |
| of the shards | 14, 10, 11 | 8, 8, 8 | 21 | 22 |
| of etcd | 25, 18, 18 | 16, 16, 15 | 46 | 38 |

The urgent jobs missed their 2 s in the crowds. In the smaller crowds, p99 is the slowest of 48 to 65 jobs. The likely cause is that a routine job which had queued for
1.75 s went ahead of a new urgent one. Urgent jobs have since got the first claim to a quarter of the workers, and that has not been measured on real processes.

Making 5,000 tokens takes 0.4 to 0.7 s in five calls. One more then takes 60 to 90 ms, and listing them 20 to 220 ms. A key for each token would make
a single one cheaper, but a site of the last release would see neither new tokens nor revocations.
