"""Runs a host's keeper: once before its nodes start, and then beside them."""

import asyncio
import os
import zlib
from contextlib import suppress
from functools import lru_cache, partial
from itertools import cycle

from overfly.aio.rpc import Streams
from overfly.contacts.plan import ContactPlan
from overfly.model.events.event import ignore
from overfly.processes.forks import fork
from overfly.runtime.clock import MissionClock
from overfly.runtime.layout import Deployment
from overfly.runtime.node.terrestrial import CONTACTS, Terrestrial, open_stream
from overfly.runtime.shipping.depot import Depot
from overfly.runtime.shipping.fetcher import Fetcher
from overfly.runtime.shipping.keeper import Keeper
from overfly.runtime.shipping.stock import Stock
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.trust import AUTHORITY_KEY

_IDENTITIES_KEPT = 8


def gather_tables(deployment: Deployment, contacts: ContactPlan) -> None:
    """Fetch or make the tables with which the nodes start. The caller forks nodes, so it must not run a loop itself."""
    os.waitpid(fork("overfly tables", lambda: asyncio.run(_gather(deployment, contacts))), 0)


def keep_tables(deployment: Deployment, contacts: ContactPlan) -> None:
    """Extend and trim the tables for ever, at low priority."""
    os.nice(5)
    asyncio.run(_keeper(deployment, contacts).keep())


async def _gather(deployment: Deployment, contacts: ContactPlan) -> None:
    """A site's node has not started yet, so this answers on its port meanwhile."""
    if site := _own_site(deployment):
        addresses = deployment.layout.addresses("terrestrial")
        network = Terrestrial(site, addresses, lambda *_: False, _identity(deployment, site))
        network.on_contacts = Depot(Stock(contacts)).serve
        with suppress(OSError):
            network.start(lambda *_: None)
    await _keeper(deployment, contacts).gather()


def _keeper(deployment: Deployment, contacts: ContactPlan) -> Keeper:
    names, identity = _callers(deployment), lru_cache(_IDENTITIES_KEPT)(partial(_identity, deployment))
    callers = {site: cycle(names) for site in deployment.fleet.sites if names}

    async def call(site: str) -> Streams:
        addresses = deployment.layout.addresses("terrestrial")
        return await open_stream(identity(next(callers[site])), addresses, CONTACTS, site)

    fetcher = Fetcher(Stock(contacts), list(callers), _own_site(deployment), call, deployment.boot_s)
    return Keeper(contacts, fetcher, MissionClock.open(deployment.folders.clock).now, deployment.changes)


def _callers(deployment: Deployment) -> list[str]:
    """Return the names under which this host calls the sites in turn. Without any, it makes all its tables itself.

    Any node but a site may retire, and is then rejected. Neighbours often retire together, so the order is scattered.
    """
    keys = deployment.credentials.glob("*.key") if deployment.is_in_cluster else ()
    names = sorted(key.stem for key in keys if key.name != AUTHORITY_KEY)
    sites = [name for name in names if name in deployment.fleet.sites]
    return sites or sorted(names, key=lambda name: zlib.crc32(name.encode()))


def _own_site(deployment: Deployment) -> str | None:
    return next((name for name in _callers(deployment) if name in deployment.fleet.sites), None)


def _identity(deployment: Deployment, name: str) -> Identity:
    return Identity(deployment.credentials, name, Rejections(ignore))
