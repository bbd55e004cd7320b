# Messages and figures that were not true

**Mechanism.** The console and reports. **Harm.** Wrong answer.

| what was said | why | now |
|---|---|---|
| "No satellite can be commanded", for a window in the past or over 30 days ahead | One sentence stood for every capture without an opportunity. | The refusal names the `window`, and gives the fleet's own date, which is often not the analyst's. |
| "Is `overfly up` running?", for a busy or starting fleet | The client kept only the last site's trouble, and had one hint. | A site that was reached outweighs those that were not. `NotRunning` is raised only if none was. |
| A refusal for storage, after `--resolution` | Ground control sees only sizes. | The command adds what the option made of a tile. |
| A green console during a pause | The console never asked. | It has an amber pill, and a banner with the reason. |
| 15 satellites at work and 39 relaying, of 40 | Workers relay too. | It counts those that only relay. |
| No node down, with Planet's elements of 2022 in 2027 | A satellite is found down when a neighbour misses it, and one without an orbit has no contact to miss. | The console counts it as down, from the elements alone. |
| Incidents of restarts at a cluster's first start | Any start after mission time 0 counted as a restart, and a cluster's clock never waits for its nodes. | While the cluster is founding, the first start that the leader hears of opens no incident. |

The failure detector still takes a first start for the end of an outage. That is true, and plans rely on it, so only the incidents changed.
A satellite that really restarts before a new cluster has ever heard it gets an incident only if a neighbour has missed it.
