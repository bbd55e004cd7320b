# A new job was delivered with a forgotten job's product

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed** (W3). After `accept-loss` a key answered 404, and somebody ordered another continent under it. The job was delivered at once, with
the forgotten job's picture.

**Found by.** The review at `3e71279`.

**Cause.** An output is named by key, step and attempt, and the new job's attempts began at 1 again. Stations kept the old pieces for good,
since they were told only of jobs that had ended.

**Fix** (`ground/records/strays.py`). After an accepted loss, a job's revisions and attempts begin above all earlier ones, from the time of that loss,
and reports of lower ones are left out. So the two jobs share no name, however late a holder is heard. A forgotten job that a node reports is recorded as
failed, which keeps its key taken and frees its data.

**Tests.** `test_a_new_job_under_a_forgotten_key_gets_nothing_of_the_forgotten_job` and `test_a_forgotten_job_that_a_node_reports_is_failed_and_freed`.
The case that first showed the bug waits for the forgotten job's product to land. That job is now ended as soon as its satellite reports, so the
first of these tests holds the reports back until the key has been taken.

`explain` took the revision 1 for a job's first, and so after a loss called a slow first command a repair:
`test_a_first_plan_s_slow_command_is_no_repair_whatever_its_revision`.

**A lying node could take keys.** Any report of an unknown key made a failed record. Now a job gets a *seal* as it is admitted, an HMAC of its key under the sites' own
key. Its commands, pieces and reports carry that, and a report without it is left alone: `test_a_lying_station_takes_no_key_after_an_accepted_loss`. Asking for two witnesses would not
do, since one node can plant pieces on others. Freeing the data without a record would not either, since word of that could end a new job with the key. What is left of a job from before
there were seals expires in orbit, and stays at a station.

**New credentials broke every seal.** A tester of that fix found it, on real processes. The seal's key was the one that signs control bundles, which `overfly up` makes
anew at each start, as does `cluster update`. After a restart and an accepted loss, a forgotten job then stayed 404 and its pieces were never freed. The key is now derived from the
fleet's first token, as the marks' key is: `test_a_forgotten_job_is_failed_though_the_fleet_has_restarted_with_new_keys`.

**A report could fail a job whose product was on a disk.** After a lost archive is given up, each site gives its products records again within a second or so, and a station's report could come first.
Each site now notes in the records that it is done, and reports count only once all have: `test_a_report_of_a_forgotten_job_does_not_fail_it_while_a_site_has_its_product`.

**Cost.** The seal is 8 bytes, in a new last field of commands, reports, pieces and live jobs. After an accepted loss, revisions and attempts are large numbers, and take up to 8 bytes more each on the radio.
