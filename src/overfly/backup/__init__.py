"""`overfly backup` and `overfly restore`: the backup format, and how backups are taken and restored."""
