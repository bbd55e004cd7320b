# The console said what it did not know

**Mechanism.** The console and reports.

**Found by** independent testing of the console (model-run).

| It showed | Cause | Fix |
|---|---|---|
| "No answer from" a site that answered, and "led by" one that was down | Silence was inferred from the clock, which a site without a majority refuses to tell. The leader's name was never taken back. | Silence is the time since a call went out with no answer of any kind after it. The leader is named only from a current overview. |
| No word of a failed download | The page was drawn only after a good refresh. | The download draws its own notice. The first version put it under the button, where a screenshot showed it greyed and below the fold. |
| An outage, with six tabs | Each tab held a stream, and a browser has six connections to a site. | The console asks for `/v1/changes?follow=false` each second. |
| Five control sites down, when it was the satellites | The detector blames a witness that misses many peers in a row, which is right for planning. | The overview lists stations whose heartbeats arrive as `without_contacts`. If no station has contacts, the number of nodes down is "?". |
| "Set back" lacked 23 of 113 jobs | A detour that a satellite makes by itself reaches the incidents, but no record. | The filter has the jobs of both. |
| Stores at 115%, and full links between dead satellites | Reservations outlive their nodes, and a store can be overbooked. | Nodes that are down are left out, and the rest say "overbooked". |
| A list that lost the focus | The focus was kept by a row's position among those in view. | It is kept by key, and the focused row's neighbours always exist. |

The map now confirms its tries, has a source like every other panel, and blames WebGL only if there is none.

**Options not taken.** Closing the stream in hidden tabs leaves six windows as they were. Sharing one stream through Web Locks needs a secure context, which plain HTTP lacks.
Writing each detour into the job's record would change repairs, which go by `setback`, and cost a write for each.

**Cost.** Each tab in view reads the changes once a second, where streams shared one read. An analyst, who gets no incidents, still sees no detours.
