# A camera that was given up too early

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

A job that is [called forward](../the-order-of-a-crowded-queue.md) was planned around a camera that was down, at any cost. That rule was meant for crowds, but a lone job in a sparse fleet is called too, since its first overflight is far back.
One took a plan that was 22 min slower, 91 min before its commands were due, for a satellite that was back in time.

Now the rule holds only where other jobs have more than 30% of the camera time over the place. Elsewhere a job gives up time only at its last look, and at most `around_faults_s`.
The day in daylight was not simulated again.
