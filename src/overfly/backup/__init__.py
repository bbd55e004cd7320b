"""`overfly backup` and `overfly restore`: the format of a backup, taking one, and making a fleet from one."""
