# A scene that vanished failed jobs, in a run without faults

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** One of the user's scenes was moved away during a run. The jobs over it failed, and `overfly check` called that a breach of promise 5.

**Found by.** The mender of [an unreadable scene](unreadable-scene-crashed-satellites.md), in the simulator.

**Cause.** The nodes opened the user's own file for each capture. So a file outside the fleet, whose loss is nobody's fault, could fail an admitted job.

**Fix.** `simulate`, `run` and `up` give their nodes copies, as a cluster's bundles always did. A scene that is written over cannot change a product either.

The other way was to have the check excuse such a job. But promise 5 allows no such cause, and the check would have had only the node's word that the file was gone. So the check is as it was.
A copy that is damaged is a fault of its host, whose nodes the `operation_failed` events name. Like any fault that no line of the run describes, the check does not know of it.

**Tests.** `test_a_scene_that_has_gone_breaks_no_promise`, which now has a fleet file that names the scene, and wants the job delivered. On real processes,
`test_a_scene_that_goes_during_a_run_breaks_no_promise` and `test_jobs_need_no_scene_of_the_users_once_it_has_started`.

**Cost.** `run` and `simulate` copy the scenes once more, beside the nodes' disks or into the temporary folder, since no node may read the record. `up` had its copy already.

**In place.** A tester of that fix found that `up` made no copies in a folder that had ever been started from its own `fleet.toml`, since they were made
with the copy of that file. There they now go beside the nodes' disks. The last test above has this case too.
