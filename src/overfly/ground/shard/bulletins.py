"""Gathers what a shard's jobs tell one satellite of the other holders of its pieces, and sends that in one message.

Each job tells each of its holders, and repeats it. A message costs every relay a turn, and its satellite a walk through
the store. So if each went by itself, that work would grow with the jobs times their holders.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from overfly.model.messaging.messages import Bulletin, NoteSightings, Sighting, SuspectCopies
from overfly.model.ports import Clock

GATHER_S = 1
"""A node's failure concerns many jobs at once, and word of it waits this long for the others."""
LOSS_GAP_S = 60
SIGHTING_GAP_S = 450
"""The least time between two bulletins that are sent for a loss, and before one that is sent for a sighting."""


@dataclass(slots=True)
class _Draft:
    due_s: float = math.inf
    losses: dict[str, SuspectCopies] = field(default_factory=dict)
    sightings: list[Sighting] = field(default_factory=list)


class Bulletins:
    def __init__(self, clock: Clock, send: Callable[[str, str, Bulletin], None]) -> None:
        """`send` takes the key of one of the jobs concerned, the satellite and its bulletin."""
        self._clock, self._send = clock, send
        self._drafts: dict[str, _Draft] = {}
        self._sent_s: dict[str, float] = {}
        self._sent_loss_s: dict[str, float] = {}

    def add(self, key: str, satellite: str, word: SuspectCopies | NoteSightings) -> None:
        draft = self._drafts.setdefault(satellite, _Draft())
        if isinstance(word, SuspectCopies):
            earlier = draft.losses.get(key, word).lost
            draft.losses[key] = SuspectCopies(earlier | word.lost, word.job)
            from_s = self._sent_loss_s.get(satellite, -math.inf) + LOSS_GAP_S
        else:
            draft.sightings += word.sightings
            from_s = self._sent_s.get(satellite, -math.inf) + SIGHTING_GAP_S
        if (due_s := max(from_s, self._clock.now() + GATHER_S)) < draft.due_s:
            draft.due_s = due_s
            self._clock.at(due_s, partial(self._send_draft, key, satellite, draft))

    def _send_draft(self, key: str, satellite: str, draft: _Draft) -> None:
        if self._drafts.get(satellite) is draft:
            del self._drafts[satellite]
            self._sent_s[satellite] = self._clock.now()
            if draft.losses:
                self._sent_loss_s[satellite] = self._clock.now()
            self._send(key, satellite, Bulletin(tuple(draft.losses.values()), tuple(draft.sightings)))
