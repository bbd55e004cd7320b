# A product's platform lost its title in a restore

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**Found by** independent testing of backups (model-run).

**How it showed.** After a restore with the latest fleet file, the STAC `platform` of a retired satellite's product changed from `SAT-206` to `206`.

**Cause.** The title was looked up in the present fleet.

**Fix.** The title of a satellite that the fleet no longer lists comes from the job's history.

**Tests.** `test_the_platform_keeps_its_title_once_the_fleet_file_has_left_its_satellite_out`.

**Cost.** A product's header is parsed twice for its item.
