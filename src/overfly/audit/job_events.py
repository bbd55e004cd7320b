"""A record's events about jobs, which stay encoded until their job is looked at.

A large record has tens of millions. As objects they would be copied into every forked process that reads them, since
reading an object changes its count of references. Bytes are shared.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from operator import attrgetter
from typing import Union, get_args

import msgspec

from overfly.audit.events import Event, JobEvent

_KINDS = tuple(kind for kind in get_args(Event) if issubclass(kind, JobEvent))
_decode = msgspec.json.Decoder(list[Union[_KINDS]]).decode  # type: ignore[valid-type]  # noqa: UP007


class JobEvents(Mapping[str, list[JobEvent]]):
    """Each job's events in order of time, by its key. Those of one time stay in the order in which they were added."""

    def __init__(self) -> None:
        self._runs: dict[str, list[bytes]] = {}

    def __getitem__(self, key: str) -> list[JobEvent]:
        events: list[JobEvent] = []
        for run in self._runs[key]:
            events += _decode(run)
        return sorted(events, key=attrgetter("t"))

    def __iter__(self) -> Iterator[str]:
        return iter(self._runs)

    def __len__(self) -> int:
        return len(self._runs)

    def add(self, events: Sequence[JobEvent]) -> None:
        by_job = defaultdict(list)
        for event in events:
            by_job[event.job].append(event)
        for key, run in by_job.items():
            # The encoder's own bytes have room to spare, which a copy has not.
            self._runs.setdefault(key, []).append(bytes(memoryview(msgspec.json.encode(run))))

    def extend(self, later: "JobEvents") -> None:
        for key, runs in later._runs.items():
            self._runs.setdefault(key, []).extend(runs)

    def naming(self, word: str) -> Iterator[list[JobEvent]]:
        """Yield the events of each job of which some event has `word` as a value, such as a kind or a node."""
        quoted = msgspec.json.encode(word)
        return (self[key] for key, runs in self._runs.items() if any(quoted in run for run in runs))
