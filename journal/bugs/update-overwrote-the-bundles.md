# `cluster update` overwrote the only bundles with which jobs could end

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**How it showed.** After an update with another fleet while jobs were under way, the sites' hosts refused to start, and asked for the earlier bundles.
The update had just replaced those. Our own test had passed only because it made a copy first.

**Fix.** Before a change of the world, the command asks the cluster. It refuses if a job is under way, if admission is not paused, or if a site runs and cannot say.

Asking is not enough, since the documented order stops the hosts first, and the operator's machine cannot see their disks. Requiring a running cluster would have
broken that order, and a cluster that has never run could not be updated. So the command also keeps the present bundles under `earlier/N`, and the hosts' refusal says so.
Keeping only the old fleet file would not do, because a retired node would come back on another host than the one that has its disk.
