"""Two sites' ends of a loan, over real sockets. The borrower has no worker of its own, so it always borrows."""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from typing import Any

import pytest
import uvloop

from overfly.aio.bridge import awaited
from overfly.model.plan import Plan, Reservations
from overfly.model.refusals import Refusal
from overfly.runtime.layout import lay_out_locally
from overfly.runtime.node import lending
from overfly.runtime.node.lending import Borrower, Lender
from overfly.runtime.node.planners import PlannerPool, start_fork_server
from overfly.runtime.node.terrestrial import Terrestrial
from tests.credentials import identity_of
from tests.fleets import small
from tests.runtime.node.test_planners import EchoPlanner, request, saying

SPARE = 2


class Sites:
    def __init__(self, fork_server: socket.socket, held: ExitStack) -> None:
        self.cut, self.heard = False, True
        self.events: list[str] = []
        self.welcome = ["oregon"]
        addresses = lay_out_locally(small(), held).addresses("terrestrial")
        oregon, svalbard = (
            Terrestrial(name, addresses, lambda *_: False, identity_of(name))
            for name in ("oregon", "svalbard")
        )
        lender = Lender(
            fork_server, self.welcome, SPARE, lambda _: self.cut, lambda *_: self._log("rejected")
        )
        svalbard.on_stream = lender.lend
        svalbard.start(lambda _: None)
        self.pool = PlannerPool(fork_server, self._log, lambda: None)
        self.borrower = Borrower(self.pool, oregon.open_stream, lambda _: self.heard, self._log)

    async def replicas(self) -> set[Plan | Refusal]:
        return {(await awaited(answer)).answer for answer in [self.pool.plan(request("k")) for _ in range(9)]}

    def _log(self, event: str, **_: object) -> None:
        self.events.append(event)


async def until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


def with_sites(scenario: Callable[[Sites], Awaitable[None]]) -> None:
    async def main() -> None:
        sites = Sites(fork_server, held)
        borrowing = asyncio.create_task(sites.borrower.run(["svalbard"], SPARE + 1))
        await asyncio.wait_for(scenario(sites), 60)
        borrowing.cancel()

    planner: Any = EchoPlanner()
    with start_fork_server(planner) as fork_server, ExitStack() as held:
        uvloop.run(main())


def test_a_change_that_a_lender_missed_is_in_the_replica_that_answers() -> None:
    async def scenario(sites: Sites) -> None:
        sites.pool.apply([Reservations("a", b"a")])
        assert await sites.replicas() == {saying("a")}
        sites.cut = True
        sites.pool.apply([Reservations("b", b"b")])
        sites.pool.apply([Reservations("a")])
        asked = sites.pool.plan(request("k"))
        await until(lambda: sites.pool.workers == 0)
        sites.cut = False
        assert (await awaited(asked)).answer == saying("b")

    with_sites(scenario)


def test_workers_go_back_when_their_lender_is_silent_or_they_are_idle(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def scenario(sites: Sites) -> None:
        await sites.replicas()
        sites.heard = False
        await until(lambda: sites.pool.workers == 0)
        sites.heard = True
        await sites.replicas()
        returned = sites.events.count("planner_returned")
        monkeypatch.setattr(lending, "IDLE_WALL_S", 0.5)
        await until(lambda: sites.events.count("planner_returned") > returned)

    with_sites(scenario)


def test_only_a_control_site_may_borrow() -> None:
    async def scenario(sites: Sites) -> None:
        sites.welcome.clear()
        await until(lambda: bool(sites.events))
        assert sites.events == ["rejected"]

    with_sites(scenario)


def test_a_leader_that_can_start_no_worker_borrows_one() -> None:
    async def main() -> None:
        sites = Sites(fork_server, held)
        standing_by = asyncio.create_task(sites.borrower.stand_by(["svalbard"]))
        sites.pool.apply([Reservations("a", b"a")])
        assert await asyncio.wait_for(sites.replicas(), 60) == {saying("a")}
        standing_by.cancel()

    planner: Any = EchoPlanner()
    with start_fork_server(planner) as fork_server, ExitStack() as held:
        uvloop.run(main())
