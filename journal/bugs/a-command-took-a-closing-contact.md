# A command took a closing contact

**Found by.** The swarm, in seed 52007384.

**How it showed.** A job's plan broke with no fault, because its command came two minutes late.

**Cause.** The command's route had a crosslink that opened at 2500 s. At 2489 s an earlier contact with the same peer had one second left, and the relay took that, as it takes any open one. The bundle arrived as the contact closed, and was lost without either end knowing. Routes keep out of a contact's closing guard for this reason, but the short cut did not.

**Tried, and taken back.** In commit `a3e32910` a control bundle took an earlier contact than its own only before that contact's closing guard. The seed passed, but the change shifts the timing of every simulation, and two tests then failed:

- `test_sites_that_are_paused_again_and_again…` had one needless repair. It fails on two of eight other seeds at `a3a915ed` too, where a spare for a copy that was only thought lost takes a slot.
- `test_a_clock_that_slows_for_the_planners_turns_nobody_away` saw a request wait 1,313 s, where 1,200 are allowed. That was not traced. Credits go to whichever try comes first, and not to the oldest, which may be the cause.

Neither test was changed, and neither weakness is mended. Mend them, and then bring the commit back.

**Left.** The simulated radios lose a bundle of a contact's last tick only while noise is on, since they then deliver it by a timer, and they record no disturbance for it.

**Test.** It is an expected failure: `test_a_control_bundle_waits_for_its_own_window_rather_than_take_one_that_is_closing`.
