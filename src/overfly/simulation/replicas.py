"""Runs the real planner for a simulation, either in the simulation's process or in parallel worker processes.

Each planner keeps a replica of a control site's ledger. A plan depends only on its request and on the reservations made
before it. Serialization turns some integers into floats, so requests and results are serialized even within one
process. A seed therefore gives the same result with any number of processes.
"""

import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from msgspec import Struct

from overfly.contacts.plan import ContactPlan
from overfly.model import codec
from overfly.model.errors import OverflyError
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import PlanRequest, Proposal, Reservations
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.planning.moves import Proposer
from overfly.processes.worker import Worker


class Change(Struct, array_like=True):
    site: str
    reservations: Sequence[Reservations] | None
    """The reservations to apply to the planners' replica of the site's ledger, or None to reset it to empty."""
    versions: Sequence[FleetVersion] = ()
    forecast: CloudForecast | None = None


class Result(Struct, array_like=True):
    proposal: Proposal
    cpu_ms: float


class _Question(Struct, array_like=True):
    changes: list[Change]
    site: str
    request: PlanRequest


_decode_question = partial(codec.decode_bare, kind=_Question)
_decode_result = partial(codec.decode_bare, kind=Result)


class Replicas(Protocol):
    """A set of planners that keep a replica of each control site's ledger, and plan jobs against it."""

    def change(self, change: Change) -> None: ...

    def start(self, site: str, request: PlanRequest) -> Callable[[], Result]:
        """Start planning `request` against the ledger of `site`, and return a function that waits for the result."""


class InlineReplicas:
    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self._fleet, self._contacts = fleet, contacts
        self._planners: dict[str, Proposer] = {}

    def change(self, change: Change) -> None:
        if change.reservations is None:
            self._planners[change.site] = Proposer(self._fleet, self._contacts)
        elif change.forecast:
            self._planners[change.site].foresee(change.forecast)
        else:
            self._planners[change.site].ledger.apply(change.reservations)
        if change.versions:
            self._planners[change.site].follow(change.versions)

    def start(self, site: str, request: PlanRequest) -> Callable[[], Result]:
        return partial(_decode_result, self.answer(codec.encode_bare(_Question([], site, request))))

    def answer(self, encoded: bytes) -> bytes:
        """Decode a `_Question`, apply its ledger changes, plan its request, and return the encoded `Result`."""
        question = _decode_question(encoded)
        for change in question.changes:
            self.change(change)
        began_s = time.thread_time()
        proposal = self._planners[question.site].propose(question.request)
        cpu_ms = 1000 * (time.thread_time() - began_s)
        return codec.encode_bare(Result(proposal, cpu_ms))


class ForkedReplicas:
    """Planners in forked worker processes, each with its own replicas of the ledgers.

    A request goes to the first free worker, together with the ledger changes made since that worker's last request.
    """

    def __init__(self, fleet: Fleet, contacts: ContactPlan, processes: int) -> None:
        answer = InlineReplicas(fleet, contacts).answer
        self._missed: dict[Worker[bytes, bytes], list[Change]] = {
            Worker("the simulation", answer): [] for _ in range(processes)
        }

    def change(self, change: Change) -> None:
        for changes in self._missed.values():
            changes.append(change)

    def start(self, site: str, request: PlanRequest) -> Callable[[], Result]:
        worker = Worker.first_free(list(self._missed))
        missed = self._missed.pop(worker)
        self._missed[worker] = []
        try:
            collect = worker.ask(codec.encode_bare(_Question(missed, site, request)))
        except OverflyError as error:
            # The leader that asks would take this for an error about one job. A dead worker must end the simulation.
            return partial(_raise, error)
        return lambda: _decode_result(collect())

    def close(self) -> None:
        for worker in self._missed:
            worker.close()


def _raise(error: OverflyError) -> Result:
    raise error
