# Five new sites once made no snapshot in two minutes

**Mechanism.** Disks and job records. **Harm.** Other broken promise.

**This is not traced.** The fixture of `tests/cluster/test_etcd_damage.py` starts five sites with two writers each, and waits for etcd's first snapshot, which comes after 1,000 entries. That takes 2 s.
In one run of all tests at `0ac445b2`, on a machine whose load reached 176, it had not come after 120 s. The sites' own logs were not kept.

| what we tried | result |
|---|---|
| 86 starts, with about ten busy processes for each core | All had their snapshots, in 10 to 39 s. |
| 293 starts, with random sites paused for up to 2.5 s during the first ten seconds | All had them within 20 s. |
| A clash of ports | Each site has a loopback address of its own, and no site printed such an error. |

So either the disk stalled under other work, or a site can very rarely fail to join. The wait is as long as it was, and now prints what each site has done when it fails.
