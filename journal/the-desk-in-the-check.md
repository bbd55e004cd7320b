# The order desk's jobs in the check

**The problem.** `overfly check` knows a job from the workload and from the clients' history. The order desk is a client too, but it lives in the sites and writes no history.
So the check called each of its jobs never admitted, and a month with standing and pooled orders could not pass.

| option | why, or why not |
|---|---|
| Order only through played clients | The month would not have the desk, which is the part that runs longest without a client. |
| Leave out every job that the workload lacks | A job that nobody asked for would pass, and the desk's data would be missing from the stores and links. |
| Log a call once it is answered | A site that dies in between leaves a job that nobody asked for. |
| **Log `desk_asks` before the call, and `desk_answered` after it** | A call with no answer counts as one that timed out, which the rules already allow for. |

The desk's process has no log, so the site writes both events. The check turns each try that was not refused into a line of the workload.
All rules on captures, custody, links, stores and the product's bytes then hold the job. The desk's questions are not logged, so of its answers only the codes of submissions and cancellations are checked,
and a pooled part is not compared with its order, as it is under `--pool`.
