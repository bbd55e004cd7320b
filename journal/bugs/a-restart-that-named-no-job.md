# A restart that named no job

**Mechanism.** Blame. **Harm.** Other broken promise.

**The problem.** In swarm seed 41700484 a job was late, and no failure event excused it. Its satellite had made the product,
and then restarted across the booked pass, which cost it the command to send. Only ground control used to name such a job,
and it had no majority for two hours. A copy of the product came down 200 s before there was a leader again, which found the
product on the ground and nothing wrong with the plan.

**The options.** The new leader could name the job from the satellite's telemetry. That would be 1,600 s after the deadline
and after the landing, and so would excuse nothing. The satellite could name every job of which it has data. That would
excuse jobs that had lost nothing.

**The fix.** A satellite that starts logs `transfer_lost` for each job whose product it made and has never sent. This costs one
walk over the index of the store at a start.

**What remains.** The disk says only whether some piece of an output has left. If a part or a spare of the product left before
the restart, naming the job is still up to ground control.
