# The operator's view: hosts, what binds, and what to buy

A killed host of satellites gave 17 incidents, none of which named the host, under a green "live". After 2,914 refusals the console said that nothing had gone wrong.
No figure said which resource was short, and nothing turned last week's jobs into a study. All of this had to be mended with no new work for the sequencer on each job or heartbeat.

## Is a host dead?

| option | verdict |
|---|---|
| Call a host dead once half of its satellites are missed | It is a guess. Idle satellites are silent, and are missed only at their next contact, so the verdict would come late and tell nothing of releases. |
| Put the host and its release in telemetry | That costs every message, and an idle host still says nothing. |
| A heartbeat of its own from each host | It needs a new stream, and new rights on the terrestrial port. |
| **Use the question that each host already asks** | Every host asks every site for contact tables twice a second, under a node's certificate. The question gained the release and the host's start. |

A host is silent after ten seconds, counted only while the site is awake and hears a leader. A new start counts as a silence, however short.
The site that is asked sends its silences with the request, and the leader folds the outages that they explain as it lists them. So the failure detector and the log are as they were, and an export still has each node's fault.
The price is that a site which has just started knows no earlier silence, and lists those outages singly.

My first version took the start of the process that asks for the host's start. A host has two such processes in turn, so every start looked like a restart.

## Where the figures are kept

Refusals, samples of use and outages go into a logbook at the site that leads, with a file for each hour, and are added up over all sites when somebody asks.
The job records would have been simpler to read, but each entry would be a write of the leader's, and one more family for backups and losses. A site that is down leaves a gap, and every answer names it.

## What binds

The leader reads the ledger once in five mission minutes. On Kestrel at 9,000 jobs a day that takes 3.1 ms.

| Kestrel, on paper | used | busiest tenth |
|---|---|---|
| cameras | 2% | 18% |
| processors | 25% | 100% |
| crosslinks | 13% | 65% |
| antennas | 5% | 26% |
| stores | 10% | 40% |

No mean is near full, so a limit on the mean would never name anything. A kind binds while it is the most used of those whose busiest tenth is 80% full.
On Kestrel that names the processors, as [the study](studies.md#which-helps-kestrel-most) did. That is the only check of the rule, and the 80% was not tuned.

I first applied the rule to the averages of the whole span. On the tutorial's fleet, 60 jobs kept the busiest processors 87% full for an hour, and the report of two hours said that nothing bound.
Each sample is now judged alone, and the kind that has bound for longest is named.

## The export

Times move back by whole days, so that jobs keep their daylight and the files suit the fleet file as it is. Refused jobs are missing, since keeping them would cost the sequencer for each one.
So the export understates the demand on a fleet that refuses much, and says how many it lacks. It reads the archive as a backup does, with every plan, which is far more than it needs.
