# Foreign records won a recovery

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** One site had the folder of another cluster, which had no `id`, and all sites started at once. That cluster had recovered more lately, so its job records counted as
the newest and replaced the real ones. If a station remembered better, the sites stopped, but accepting the loss then did the same.

**Found by.** The mender of [an earlier bug](nothing-vouched-for-a-segment.md), reading the code.

**Cause.** The election compared the positions of logs, and took it for granted that they were of one history.

**Fix.** Each copy already lists the generations that it descends from, and an idle site now reports them. If the newest lacks the latest one that most sites have, the sites
raise `records_lost` and name its site (rule 11 in `etcd/rules.py`). They do not drop it by themselves, since most folders may be the wrong ones. Accepting the loss leaves it out.

**Test.** `test_the_newer_records_of_another_cluster_do_not_replace_those_of_most_sites`, and `test_a_log_that_does_not_descend_from_those_of_most_sites_is_never_elected`.

**Cost.** Two more fields in a site's status. At first the rule also [condemned a true log](a-true-log-was-called-foreign.md).

**What that left.** A copy need not account for generations before a loss that it accepted, before its last 64, or before it had a lineage. And the first generation of `overfly up`, or after a restore, has the
same number in every fleet. So no comparison of logs can be enough, and two old folders of one fleet hold nothing else that ties either to a bundle.

**The second fix.** What cannot be told is refused. Each copy of the records now names its cluster, and that cluster's latest restore, from the moment at which it appears, in two files (`etcd/owner.py`). A host refuses a folder in which
a copy names another cluster or none, or whose status or database has no name to go with it. A site checks its copies again whenever it starts, since its folder can be changed while its host runs. An operator says once, with
`overfly cluster adopt`, that a folder from an earlier version is the cluster's own. That command starts nothing, so it cannot be left in a service's command line as an option could.
A cluster without an `id` goes by the hash of its certificate authority, which all its bundles share, and keeps that as its `id` when its keys are renewed.

**Tests.** `test_a_host_refuses_the_records_of_another_cluster_in_a_folder_without_a_status`, the three before it and the one after, and `test_a_cluster_from_before_ids_goes_on_once_its_folders_are_adopted`.

**Cost.** One command on each host at the upgrade, and again for a disk from before it. A host or site that is refused is down until then. Two more synced files for each new etcd member.

**What it does not cover.** An operator who adopts another cluster's folder, or copies one fleet's files into the folder of `overfly up`, which has all its sites' disks in one place. Rule 11 is then the only guard.
