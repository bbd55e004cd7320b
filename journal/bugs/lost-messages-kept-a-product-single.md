# Lost messages kept a product single

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by.** The swarm, in seed 57052127, which loses a fifth of all messages.

**How it showed.** A site came back with an empty disk, and a product had one copy for 55 minutes.

**Cause.** The product's bytes were lost four times in a row. Bytes are sent once for each request, so each loss takes 270 s to notice. A try then asked the other sites, took a census, and paused for 120 s. The census asked each site only once, so in three tries of four it waited its whole 240 s for a lost count. A try took up to 810 s.

**Fix.** A census repeats its question, and a count is answered each time. The time that a try has taken counts towards its pause. Sending the bytes again at each repeat was rejected: on a slow network they may still be on their way, and repeats would choke it.

**A second fix.** Each loss of the bytes still cost 270 s at speed 120, so about seven in a row broke the promise. A holder now answers a repeated request by saying that the bytes have left. If none come in the next heartbeat's time, they are asked for anew, up to five times in one call, and the reply to any request counts. Long messages have a connection of their own, so that answer can overtake bytes that are slow to begin, which are then sent twice. The test loses them fourteen times.

**Test.** `test_lost_replies.py`. The seed itself drifts with the fix, and so proves nothing.
