# A site that died as it was promoted left two dead voters

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed (C19).** A site died for good between the promotion of its new member and the removal of its old one. etcd then had six
voters, two of them dead, and one reboot of another site stopped all writes.

**Found by.** The review at `3e71279`.

**Cause.** An old voter was removed only once its site had answered with another label.

**Fix.** If a site that does not answer has two voters, one is removed, but never below `min_voters`. It may be the newer one, if the site
is only cut off. The site then joins again when it is back.

**Test.** The rows with two voters of `a` in `test_the_membership_never_falls_below_four_of_five`, in `tests/runtime/etcd/test_rules.py`.

**Cost.** None.
