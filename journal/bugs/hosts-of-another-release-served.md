# A site of another release served deleted products

**Mechanism.** Hosts and input files. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run), as operator 8. K28, K50 and K101 have the same cause.

**Cause.** Two releases had one format, though the later had added removals, and nothing kept either out.

**Fix.** `PROTOCOL` says which releases can follow each other. Stations name it in their TLS handshake, and refuse a peer that does not. That covers etcd, the shards, the planners and the contact plan.
The signature of each control bundle covers it, so satellites and ground control refuse each other too. A radio still carries another release's bundles, as any DTN node may.
The format of folders rose from 3 to 5, since the earlier releases would have opened format 4.

**What lost.** [A level for the fleet](../rolling-upgrades.md) let 0.2.0 serve beside newer hosts. It could not tell the two releases of format 3 apart, and each fix to the protocol would have needed a second path.

**Tests.** `tests/cluster/test_mixed_releases.py` runs this code beside both earlier releases. `test_a_satellite_obeys_no_ground_control_of_another_protocol` has the bundles.

**Cost.** This upgrade takes a stop of the whole fleet, and cannot be undone but by a restore. A control bundle has one more byte.
