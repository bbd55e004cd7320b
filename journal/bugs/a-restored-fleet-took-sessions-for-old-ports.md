# A restored fleet took sessions for the original's ports

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**Found by** independent testing of security (model-run).

**How it showed.** A fleet was restored with `--keep-token`. A listener at the original's port told a client the new run's name, and got a session that opened the restored fleet.

**Cause.** A fleet refuses sessions for the ports that it has left, but a restored one began with none.

**Fix.** A backup names the ports at which `overfly up` has served, and so does the lost data folder. A restore takes both.

**Tests.** `test_a_session_for_a_port_of_the_original_does_not_open_the_restored_fleet`, and the last in `tests/backup/test_what_was_given_out.py`.

**Cost.** A proxy of the user's own cannot stand at one of the original's ports, for clients that have only a URL.

**Still open.** Any other port looks like that of the user's own proxy. So a stranger can still pass a session on from a port that the restore was not told of:
without the lost folder, one that an earlier release's backup lacks, or that was taken after the backup. A cluster refuses no port.
`tests/known_issues/test_given_out.py` shows it.
