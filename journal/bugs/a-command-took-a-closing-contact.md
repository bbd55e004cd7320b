# A command took a closing contact

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** The swarm, in seed 52007384.

**How it showed.** A job's plan broke with no fault, because its command came two minutes late.

**Cause.** The command's route had a crosslink that opened at 2500 s. At 2489 s an earlier contact with the same peer had one second left, and the relay took that, as it takes any open one. The bundle arrived as the contact closed, and was lost without either end knowing. Routes keep out of a contact's closing guard for this reason, but the short cut did not.

**Fix.** A control bundle takes an earlier contact than its own only before that contact's closing guard.

It was taken back once, since it shifts the timing of every simulation, and two tests then failed. It came back when [a missed pass no longer counted as a lost copy](a-missed-pass-counted-as-a-lost-copy.md), and credits went to the oldest job.

**Left.** The simulated radios lose a bundle of a contact's last tick only while noise is on, since they then deliver it by a timer, and they record no disturbance for it.

**Test.** `test_a_control_bundle_waits_for_its_own_window_rather_than_take_one_that_is_closing`.
