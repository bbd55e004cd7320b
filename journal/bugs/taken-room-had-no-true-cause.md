# Taken room had no cause that the check accepted

**Mechanism.** Blame. **Harm.** Other broken promise.

A `room_taken` must name the node whose fault set the other job back. Three kinds of cause were missing. Each was first reasoned out, and then staged.

| the other job | what went wrong | now |
|---|---|---|
| was only slow | Ground control blames nobody for lateness, so it named no node, or whichever a later repair had suspected. The check knew only outages, and failed the run. | Ground control names every node of that job's plans. A satellite names itself, and the nodes that share the job's data. |
| had ended, but word of that was lost | The satellite named the sites and itself, and no relay. The check counted no fault that struck after the end. | The satellite also names the route by which the word would have come. |
| had lost its own room to a third job | The first fault was named, rightly, but the check looked only one job back. | The check follows the chain. |

The check now has one rule: a named node must have set the other job back in some way that would excuse that job, which also covers a new orbit.
For a lost end, the node must have been out after the end, with contacts leading from it to the store.

A satellite cannot know of a slow node with which it shares no data. Ground control's event has that node, if a site leads.
