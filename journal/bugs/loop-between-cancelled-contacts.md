# A control bundle went in a circle between two cancelled contacts

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed.** Two relays sent a report back and forth every four seconds. The network repeated some messages, so its copies multiplied, and a seed that
now takes 12 s had not ended after five minutes.

**Found by.** The swarm, seed 50535245.

**Cause.** Only its two ends know that a crosslink is cancelled, so each relay found that the best way was over the other's. A bundle lists the peers whose contacts have
failed, avoids them, and is dropped when the list is long. A cancelled contact counted as one that had run out, which is not listed.

**Fix.** A cancelled contact is listed like a failed one.

**Test.** `test_two_relays_do_not_keep_sending_a_control_bundle_to_each_other_s_cancelled_windows`.

**Cost.** Such a bundle avoids that peer as a relay from then on, unless there is no other way.
