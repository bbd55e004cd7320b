# Foreign records won a recovery

**How it showed.** One site had the folder of another cluster, which had no `id`, and all sites started at once. That cluster had recovered more lately, so its job records counted as
the newest and replaced the real ones. If a station remembered better, the sites stopped, but accepting the loss then did the same.

**Found by.** The mender of [an earlier bug](bug-nothing-vouched-for-a-segment.md), reading the code.

**Cause.** The election compared the positions of logs, and took it for granted that they were of one history.

**Fix.** Each copy already lists the generations that it descends from, and an idle site now reports them. If the newest lacks the latest one that most sites have, the sites
raise `records_lost` and name its site (rule 11 in `etcd/rules.py`). They do not drop it by themselves, since most folders may be the wrong ones. Accepting the loss leaves it out.

**Test.** `test_the_newer_records_of_another_cluster_do_not_replace_those_of_most_sites`, and `test_a_log_that_does_not_descend_from_those_of_most_sites_is_never_elected`.

**Cost.** Two more fields in a site's status. At first the rule also [condemned a true log](bug-a-true-log-was-called-foreign.md).

**Still open.** A copy need not account for generations before a loss that it accepted, before its last 64, or before it had a lineage. And the first generation of `overfly up`, or after a restore, has the
same number in every fleet. See the README's known issues.
