"""One job's account, in one form whether it comes from ground control or from a run's record."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from overfly.audit.critical_path import Part
from overfly.model.job import Status

PART_WORDS: dict[Part, str] = {
    "order": "admission and the order's way up",
    "look": "waiting for a look, and the capture",
    "queue": "waiting for a processor",
    "work": "processing",
    "gathering": "moving data between satellites",
    "downlink": "bringing the product down",
    "repair": "waiting for a repair",
}


class Execution(Struct, frozen=True):
    step: str
    attempt: int
    op: str
    node: str
    start_s: float
    end_s: float
    note: Literal["", "planned", "not used"] = ""
    """It is `planned` while nothing confirms it, and `not used` if the product came from another attempt."""


class Journey(Struct, frozen=True):
    """The pieces of a step's output that went one way."""

    step: str
    attempt: int
    path: tuple[str, ...]
    size_mb: float
    arrival_s: float


class Setback(Struct, frozen=True):
    at_s: float
    what: str


class Account(Struct, frozen=True):
    key: str
    outcome: Status | Literal["refused", "invalid", "unanswered"]
    basis: Literal["plan", "record"]
    """Ground control keeps the latest plan and the reports on it. Only a record has what really happened."""
    start_s: float
    due_s: float | None = None
    ended_s: float | None = None
    expected_s: float | None = None
    late: bool = False
    reason: str | None = None
    executions: tuple[Execution, ...] = ()
    journeys: tuple[Journey, ...] = ()
    spent_s: dict[Part, float] = {}
    """Along the critical path. The parts add up to the wait."""
    setbacks: tuple[Setback, ...] = ()


def merged(journeys: Iterable[Journey]) -> tuple[Journey, ...]:
    """One for each output and path, in order of arrival."""
    alike = defaultdict(list)
    for journey in journeys:
        alike[journey.step, journey.attempt, journey.path].append(journey)
    joined = (
        Journey(*way, sum(j.size_mb for j in group), max(j.arrival_s for j in group))
        for way, group in alike.items()
    )
    return tuple(sorted(joined, key=lambda journey: journey.arrival_s))
