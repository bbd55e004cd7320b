"""The wall times from which every pause, poll and timeout follows, and the order that they must keep.

They are wall times because they allow for computers and networks, which are no faster when the mission clock is.
All but the first few are multiples of a heartbeat. Use one of them, or a multiple, instead of a new number.
"""

TICK_WALL_S = 0.001
"""The resolution of the event loop's timers."""
TURN_WALL_S = 2 * TICK_WALL_S
"""How long one piece of work may keep a node's event loop before it lets other work run."""
REST_WALL_S = 5 * TICK_WALL_S
"""The pause between two pieces of background work, which leaves the event loop to everything else."""
POLL_WALL_S = 20 * TICK_WALL_S
"""How soon a caller looks again for something that should be there in a moment."""
SAMPLE_WALL_S = 100 * TICK_WALL_S
"""How often a process samples something that it watches, such as a load or another process."""

BEAT_WALL_S = 0.25
"""How often a station sends a heartbeat."""
ROUND_WALL_S = 2 * BEAT_WALL_S
"""How often a process does its upkeep."""
SILENT_WALL_S = 4 * BEAT_WALL_S
"""A peer that has not been heard for this long counts as silent, and what it last said as stale."""
RECORDS_WALL_S = 6 * BEAT_WALL_S
"""How long a read or a write of the job records waits for etcd to have a leader. It outlasts an election there."""
CALL_WALL_S = 8 * BEAT_WALL_S
"""How long a caller waits for a peer that answers by itself."""
LEADER_WALL_S = 16 * BEAT_WALL_S
"""How long a site waits for the leader's answer. A mere change of leader takes less."""
STUCK_WALL_S = 20 * BEAT_WALL_S
"""Work that has made no progress for this long is stuck, and is given up or tried in another way."""
FROZEN_WALL_S = 40 * BEAT_WALL_S
"""A process that has shown no sign of life for this long is frozen, and no caller still waits for its answer."""
PATIENCE_WALL_S = 80 * BEAT_WALL_S
"""How long a client keeps asking again, and how long anything that is only slow may take."""
HUNG_WALL_S = 240 * BEAT_WALL_S
"""Work that has run for this long is taken to be endless."""

assert TURN_WALL_S < POLL_WALL_S < SAMPLE_WALL_S < BEAT_WALL_S, "no turn or poll may hold up a heartbeat"
assert ROUND_WALL_S + BEAT_WALL_S < SILENT_WALL_S, "a peer may miss a heartbeat during its upkeep"
assert SILENT_WALL_S < RECORDS_WALL_S < CALL_WALL_S, "a peer may read the records before it answers"
assert SILENT_WALL_S + 2 * RECORDS_WALL_S <= LEADER_WALL_S, "a new leader is missed, elected and then writes"
assert LEADER_WALL_S < STUCK_WALL_S, "a change of leader leaves nothing stuck"
assert LEADER_WALL_S + STUCK_WALL_S < FROZEN_WALL_S, "a request waits for its turn, and then for the leader"
assert FROZEN_WALL_S < PATIENCE_WALL_S < HUNG_WALL_S, "a client outlasts the replacement of a frozen process"
