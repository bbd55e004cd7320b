# Drawing detections starved a site

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed.** One analyst asked the leader's site for the quick look of 30,000 detections, and that held up other analysts at other sites.

**Found by.** A tester of the clients' tools.

**Cause.** Each feature is drawn by Python, in a thread of the site's process, which so kept the interpreter's lock from the site's loop.

**Fix.** A second [geometry worker](one-analyst-stalled-stapi.md) draws them, at which the holders of tokens take turns and rest.

**Test.** `test_detections_are_drawn_outside_the_site_s_process`.

**Cost.** One more process at a site that has drawn detections, whose start the first request waits for. Detections that take over 30 s to draw have no quick look.
