"""Both ends of a loan, over real sockets. The borrower has no worker of its own, so it always borrows."""

import asyncio
import copy
import socket
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any
from unittest.mock import Mock

import pytest
import uvloop

from overfly.aio.bridge import awaited
from overfly.model.errors import Unavailable
from overfly.model.events.event import Event
from overfly.model.jobs.plan import Plan, Reservations
from overfly.model.jobs.refusals import Refusal
from overfly.runtime.layout import lay_out_locally
from overfly.runtime.node.lending import Lender, RemotePlanners
from overfly.runtime.node.planners import Loan, PlannerPool, start_fork_server
from overfly.runtime.node.terrestrial import OFFER, Terrestrial
from overfly.security.rejections import Rejections
from tests.credentials import identity_of
from tests.fleets import small
from tests.runtime.node.test_planners import EchoPlanner, request, saying

WORKERS = 2


class Site:
    """A site with no worker of its own."""

    def __init__(self, network: Terrestrial, fork_server: socket.socket) -> None:
        self.leads, self.is_cut = True, False
        self.events: list[str] = []
        self.pool = PlannerPool(fork_server, self._log, lambda: None)
        self.borrower = RemotePlanners(self.pool, lambda _: self.is_cut, self._log)
        network.on_stream[OFFER] = self.borrower.hear
        network.start(lambda *_: None)

    async def replicas(self) -> set[Plan | Refusal]:
        return {(await awaited(answer)).answer for answer in [self.pool.plan(request("k")) for _ in range(9)]}

    def _log(self, event: Event) -> None:
        self.events.append(event.line()[0])


class Hosts:
    """Two sites, and a third that lends to them."""

    def __init__(self, fork_server: socket.socket, held: ExitStack, tasks: list[asyncio.Task[None]]) -> None:
        addresses, self._tasks = lay_out_locally(small(), held).addresses("terrestrial"), tasks
        *names, self.lender = self.sites = list(addresses)[:3]
        self.rejected: list[str] = []
        networks = []
        for name in self.sites:
            identity = copy.copy(identity_of(name))
            identity.reject = Rejections(lambda event: self.rejected.append(event.why))
            networks.append(Terrestrial(name, addresses, lambda *_: False, identity, self.sites))
        self.first, self.second = (Site(network, fork_server) for network in networks[:2])
        self.lent = PlannerPool(fork_server, lambda *_, **__: None, lambda: None)
        tasks += map(
            asyncio.create_task,
            (self.lent.run(WORKERS), Lender(self.lent, partial(networks[2].open, OFFER)).run(names)),
        )

    def borrow(self, site: Site, *, is_apart: bool = True) -> Site:
        borrowing = site.borrower.run(lambda: site.leads, WORKERS, [self.lender] * is_apart, lambda _: True)
        self._tasks.append(asyncio.create_task(borrowing))
        return site


async def until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


def with_hosts(scenario: Callable[[Hosts], Awaitable[None]]) -> None:
    async def main() -> None:
        tasks: list[asyncio.Task[None]] = []
        await asyncio.wait_for(scenario(Hosts(fork_server, held, tasks)), 60)
        assert not any(task.done() for task in tasks)

    planner: Any = EchoPlanner()
    with start_fork_server(planner) as fork_server, ExitStack() as held:
        uvloop.run(main())


def test_a_change_that_a_lender_missed_is_in_the_replica_that_answers() -> None:
    async def scenario(hosts: Hosts) -> None:
        site = hosts.borrow(hosts.first)
        site.pool.apply([Reservations("a", b"a")])
        assert await site.replicas() == {saying("a")}
        site.is_cut = True
        await until(lambda: site.pool.workers == 0)
        site.pool.apply([Reservations("b", b"b")])
        site.pool.apply([Reservations("a")])
        asked = site.pool.plan(request("k"))
        site.is_cut = False
        assert (await awaited(asked)).answer == saying("b")

    with_hosts(scenario)


def test_a_request_whose_answer_was_cut_off_is_asked_again() -> None:
    async def scenario(hosts: Hosts) -> None:
        site = hosts.borrow(hosts.first)
        await site.replicas()
        site.is_cut = True
        site.pool.apply([Reservations("b", b"b")])
        asked = site.pool.plan(request("k"))
        await until(lambda: site.pool.workers == 0)
        site.is_cut = False
        assert (await awaited(asked)).answer == saying("b")

    with_hosts(scenario)


def test_workers_go_back_when_the_term_ends_and_serve_the_next_leader() -> None:
    async def scenario(hosts: Hosts) -> None:
        old = hosts.borrow(hosts.first)
        old.pool.apply([Reservations("old", b"old")])
        await old.replicas()
        old.leads = False
        await until(lambda: "planner_returned" in old.events)
        hosts.second.pool.apply([Reservations("new", b"new")])
        assert await hosts.borrow(hosts.second).replicas() == {saying("new")}

    with_hosts(scenario)


def test_what_is_left_of_a_lenders_own_term_cannot_touch_the_workers_that_it_has_lent() -> None:
    async def scenario(hosts: Hosts) -> None:
        site = hosts.borrow(hosts.first)
        await site.replicas()
        hosts.lent.apply([Reservations("late", b"late")])
        with pytest.raises(Unavailable):
            await awaited(hosts.lent.plan(request("k")))
        assert await site.replicas() == {saying("")}

    with_hosts(scenario)


def test_two_sites_that_both_believe_to_lead_get_no_plan_on_the_others_ledger() -> None:
    async def scenario(hosts: Hosts) -> None:
        sites = {"a": hosts.borrow(hosts.first), "b": hosts.borrow(hosts.second)}
        answers = []
        for name, site in sites.items():
            site.pool.apply([Reservations(name, name.encode())])
        while len(answers) < 4:
            for name, site in sites.items():
                with suppress(Unavailable):
                    answers.append((await awaited(site.pool.plan(request("k")))).answer)
                    assert answers[-1] == saying(name)

    with_hosts(scenario)


def test_a_site_that_is_not_heard_is_not_borrowed_from() -> None:
    async def scenario(hosts: Hosts) -> None:
        asked: list[str] = []
        site = hosts.first
        borrowing = site.borrower.run(
            lambda: True, WORKERS, [hosts.lender], lambda name: bool(asked.append(name))
        )
        running = asyncio.create_task(borrowing)
        await until(lambda: len(asked) > 2)
        running.cancel()
        assert not site.events and not site.pool.loans

    with_hosts(scenario)


def test_a_lender_gets_no_request_until_it_has_spoken_during_the_loan() -> None:
    """It may have been frozen since its offer, as a leader's host that has just been replaced often is."""
    pool, loan = PlannerPool(Mock(), Mock(), Mock()), Loan(Mock(), "frozen")
    pool.hear_offer(loan, WORKERS)
    pool.begin_loan(loan)
    pool.plan(request("k"))
    assert not loan.tasks
    pool.hear_offer(loan, WORKERS)
    assert len(loan.tasks) == 1


def test_a_plain_station_may_not_lend() -> None:
    async def scenario(hosts: Hosts) -> None:
        hosts.sites.remove(hosts.lender)
        site = hosts.borrow(hosts.first)
        await until(lambda: len(hosts.rejected) > 2)
        assert set(hosts.rejected) == {"a plain station has no planners or shards"} and not site.events

    with_hosts(scenario)


def test_a_leader_that_can_start_no_worker_borrows_even_on_its_own_host() -> None:
    async def scenario(hosts: Hosts) -> None:
        site = hosts.borrow(hosts.first, is_apart=False)
        site.pool.apply([Reservations("a", b"a")])
        assert await site.replicas() == {saying("a")}

    with_hosts(scenario)
