"""The one process of a host that only plans. It keeps a pool of workers, and lends them to whichever site leads."""

import asyncio
import socket
from functools import partial

import uvloop

from overfly.aio.duties import until_a_duty_fails
from overfly.model.events.event import Event
from overfly.planning.moves import Proposer
from overfly.runtime.clock import MissionClock
from overfly.runtime.layout import Deployment
from overfly.runtime.node.lending import Lender
from overfly.runtime.node.planners import PlannerPool, start_fork_server
from overfly.runtime.node.terrestrial import OFFER, open_stream
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections


def run_planning_host(deployment: Deployment, name: str, planner: Proposer) -> None:
    """Plan for ever. `name` is the one in the host's certificate."""
    uvloop.run(until_a_duty_fails(_lend(deployment, name, start_fork_server(planner))))


async def _lend(deployment: Deployment, name: str, fork_server: socket.socket) -> None:
    clock, events = MissionClock.open(deployment.folders.clock), deployment.folders.open_events(f"_{name}")

    def log(event: Event) -> None:
        events.write(clock.now(), name, *event.line())

    pool = PlannerPool(fork_server, log, lambda: None)
    identity = Identity(deployment.credentials, name, Rejections(log))
    call = partial(open_stream, identity, deployment.layout.addresses("terrestrial"), OFFER)
    await asyncio.gather(
        pool.run(deployment.planner_workers),
        pool.keep_ready(clock.now),
        Lender(pool, call).run(deployment.fleet.sites),
    )
