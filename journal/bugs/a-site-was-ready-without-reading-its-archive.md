# A restarted site was ready without having read its archive

**Mechanism.** Disks and job records. **Harm.** Lost data.

**Found by** independent testing of the core (model-run).

**How it showed.** Two of three sites restarted in turn, each with a flipped bit in one segment, and all answered `/readyz` with 200 after each. Replacing the third then lost the segment.

**Cause.** The sweep that [verifies a disk after a start](a-site-was-ready-with-corrupt-products.md) read segments up to `Archive.count`, which is 0 until the records can be read. A corrupt segment also did not count as a bad read, so one that could not be replaced left the site ready. And readiness did not ask for the segments that were newer than the scrubber's last round.

**Fix.** The sweep waits until the archive has been counted. A corrupt segment is a bad read, so the site is unready until a whole sweep finds none. One that no site has intact is not waited for, like a product that is lost for good. A site also fetches the newest segments before it says that it is ready.

**Tests.** `test_a_site_that_starts_before_it_can_read_the_records_reads_its_archive_before_it_is_ready`, `test_a_site_is_not_ready_while_it_cannot_replace_a_corrupt_segment` and `test_a_site_is_not_ready_while_it_lacks_a_segment_that_is_newer_than_its_last_check`.

**Cost.** After a start a site is ready later, by at least 5 ms for each segment of up to 64 jobs. It serves meanwhile.

**A second fix.** Independent testing of the first (model-run) showed two gaps. A segment that was corrupt at every site raised no alarm. When a disk with it came back, the other sites
were ready for up to two hours with their corrupt copies. Each site now asks again for such segments in every round of its archiver, and before it says that it is ready, and raises `archive_lost`.
See `test_a_segment_that_is_corrupt_everywhere_raises_one_alarm_and_is_mended_once_a_disk_is_back`.
