# An older summary passed any vote

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** One site had the folder of another fleet, last written by an earlier version, when a loss was accepted. All sites then answered for that fleet's later jobs,
and a real archived job lost its record and its owner.

**Found by.** A tester of [an earlier fix](nothing-vouched-for-a-segment.md), on real processes.

**Cause.** The disks were compared only by their segments' digests, and an earlier version wrote none. Such a segment always passed, and never outvoted another.

**Fix.** They are also compared by the rest of each summary: its keys and its last revision. A copy with the right digest decides, or else most disks do. A segment that is still in
the records vouches for itself.

**Test.** `test_at_an_accepted_loss_most_disks_outvote_another_fleets_whichever_version_wrote_them`, and the one after it.

**Cost.** None.
