# A consent to a loss lapsed when a site stalled

**Mechanism.** Disks and job records. **Harm.** Other broken promise.

**Found by** the tests of damaged job records.

**How it showed.** A site stalled for seconds just after `overfly accept-loss`. The sites reported the loss again, and the command got no answer in time. The damage tests had been made to give their consent twice.

**Cause.** A consent named the labels of the sites' etcd members, so that it would be good for one recovery only. But a site takes a new label after every try, also one that came to nothing.

**Fix.** A label now has a stem, and a consent names the stems. A site takes a new stem once it has served or restarted, has found its copy worse or mended, or has refused the consent. A consent that only ends the wait for a witness says so, since it would otherwise have lived long enough to accept a loss that showed later. The damage tests give their consent once again.

To name the sites' copies in place of their labels was weighed and dropped. Two losses of all disks look alike, and a half-finished recovery changes the copies.

**Test.** `test_a_consent_outlasts_a_recovery_that_fails_and_accepts_no_later_loss` with a real etcd, and the two tests of a consent in `tests/runtime/etcd/test_rules.py`.

On real processes, a site that was stopped for 12 s just after the consent made it lapse before the fix, and not after it.

**What is left.** A site whose process restarts before any has served still ends the consent, since its disk may be another.
