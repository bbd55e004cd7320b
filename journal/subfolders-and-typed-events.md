# Subfolders, and a type for each event

`model/` had 60 files, `api/` 48 and the sequencer 44, so a folder's listing said nothing of its design.
Events were strings with free fields, written in about 190 places, and the manual lacked most kinds of failure.

## The folders

Each of the three now has five or six subfolders by subject. Only what all subjects use stays at the top, such as the codec and the ports.
The stream's messages were split into requests, admission and the rest, so that admission and commands could be rebuilt side by side.

## The events

| option | verdict |
|---|---|
| Let the nodes log the audit's types. | No. The check would then trust the code that it checks. A test holds the two sets of types against each other instead. |
| Send typed events between a site's processes. | No. A process of a later release may log an event that this one lacks, so an event crosses as its name and fields. |
| A msgspec type for each event, which becomes a name and fields at the host's port. | Chosen. The writers, the metrics and the stored logs are unchanged. |

A type has its level in the operator's log, which replaced that log's four tables. The reference's page is generated from the types.
The type checker found one field that a search of the source had missed, `in_shard`, which was passed through a `partial`.
Faults and disturbances are written by the harness and not by nodes, so their page still comes from the audit's types.

`python -m tests.swarm compare 4dcd0f1e f8db8a79` found the same logs on 100 of 100 seeds.

## Old formats

The review named eight files that knew of earlier formats. [The stated fleet file](a-stated-fleet-file.md) removed or moved most of that.
The last two went later. `migrations/tokens.py` moves the single table of format 5 into slots, and the first site that reads the tokens commits that. The leader could not do it, since sites check tokens before any leads.
`migrations/versions.py` notes the orbits of the latest file that an old release took. The old code held a file against every earlier one's orbits, and the note has only the latest, as for any other fleet.
