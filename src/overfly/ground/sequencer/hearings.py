"""Keeps count, across leaders, of the time that overdue jobs have been given.

A *hearing* begins when a site takes the lead, is in touch again, or replaces a shard.
A job whose four hours ran out before then is kept
until the stations have had time to report: see `jobs/landings.py`. If each leader knew only of its own hearings,
leaders that came and went would keep such a job for ever.
"""

import math
from collections.abc import Iterable
from functools import partial

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import HEARINGS, encode
from overfly.ground.records.writer import FencedWriter
from overfly.model import codec
from overfly.model.jobs.job import JobRecord
from overfly.model.ports import Entry


class Hearings:
    """Writes down when each hearing began, if any job was overdue then."""

    def __init__(self, state: FleetState, writer: FencedWriter) -> None:
        self._state, self._writer = state, writer
        self._noted_s = -math.inf

    def recover(self, entry: Entry | None) -> None:
        hearings_s = codec.decode(entry.value, tuple[float, ...]) if entry else ()
        self._state.term.note_hearings(hearings_s)

    def note(self, records: Iterable[JobRecord], began_s: float) -> None:
        """Note the latest hearing, unless that has been done. `records` are those of the live jobs."""
        state, term, policy = self._state, self._state.term, self._state.fleet.policy.repair
        if began_s == self._noted_s:
            return
        self._noted_s, heard_s = began_s, began_s + state.wall(policy.listen_wall_s)
        if any(not record.ended and record.due_s + policy.grace_s < heard_s for record in records):
            term.note_hearings((*term.hearings_s[-policy.max_hearings :], began_s))
            term.spawn(partial(self._writer.write, {HEARINGS: encode(term.hearings_s)}))
