# Damage to the cached coasts reached running nodes

**Mechanism.** Imaging. **Harm.** Lost data.

**How it showed.** If the cache was overwritten while a process ran, its pictures changed. If it was cut short, the process died of SIGBUS, and so did each node that was forked in its place.

**Found by.** A tester of an earlier fix, reading the code. Its mender found the wrong pictures.

**Cause.** The file was checked once, and then stayed mapped.

**Fix.** It is read into memory. The fork server does that before it forks, so a host's nodes still share one copy.

**Test.** `test_damage_to_the_cache_of_the_coasts_harms_no_process_that_has_read_it`.

**Cost.** 19 MB for each process that draws terrain and was not forked from one that had.
