# Jobs and repairs filled the sites' disks

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by.** Independent testing of storage (model-run), as storage 2, 3 and 4. K25 and K54 were known.

**How it showed.** Admitted jobs, the inputs of steps on the ground, and repairs after short pauses each filled disks to the last byte. One site that was short of room had every job refused, with the `limit` `paused`.

**Cause.** Only admission looked at the room. It counted a product at its modelled size, which was half of the real one, and counted no inputs. No writer asked.

**Fix.** Each station has one `DiskAccount`, which measures the real disk. Custody, steps on the ground, the joining of a product and repair all ask it. Admission sets real sizes against it, keeps a plan off the stations that have no room, and refuses with `disk` only when too few sites are left.

A site without room for a product has the next site keep it, and goes on answering for it (`crowded_out.py`). A site that has just started is not ready until every full site has checked those products again. Letting a full site give up all its places was rejected: the others would copy all that it still has, and fill up in turn. The first version let a repair plan a dropped step on the same full station again and again, because its inputs were there.

**Tests.** `tests/simulation/test_full_disks.py`, `tests/runtime/node/test_room.py`, and `test_admission_allows_for_a_products_tiles_and_overviews`.

**Cost.** Each piece that a station takes costs one measurement of its disk. Admission allows up to 4.5 times a product's modelled size, and 256 kB more, so it stops sooner. With `[ground]`, a station is used only if all of a job's outputs would fit it. Heartbeats have a field. A site is not ready while no disk has room for a copy that it should hold.
