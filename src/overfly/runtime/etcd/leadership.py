"""Has etcd led from the site that writes the records, if the sites are far apart.

A commit takes one round trip to a quorum from there, and one more to etcd's leader from anywhere else. So the writing
site asks for the lead. etcd drops, without a word, what reaches its leader while that hands over, and a write with an
unknown outcome ends a term. So the site first lets its commits finish, and holds new ones back until it leads.

Sites that are near each other would gain nothing, and leave the lead where it is.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing, suppress
from typing import NoReturn

import msgspec

from overfly.model.errors import Unavailable
from overfly.model.timeouts import CALL_WALL_S, LEADER_WALL_S, PATIENCE_WALL_S, POLL_WALL_S, ROUND_WALL_S
from overfly.runtime.etcd import rules
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.exchange import AskLead, StatusExchange
from overfly.runtime.etcd.incarnation import Incarnation
from overfly.runtime.etcd.replica import Replica

FAR_WALL_S = POLL_WALL_S
"""A site is far away if a round trip to it takes longer than this."""
SETTLED_WALL_S = LEADER_WALL_S
"""A site asks only once it has been the writer for so long, so that the move does not prolong a change of leader."""


async def seek_lead(
    me: str,
    exchange: StatusExchange,
    statuses: Callable[[], rules.Statuses],
    if_writer: Callable[[], Incarnation | None],
) -> NoReturn:
    """Ask for the lead whenever that is due. `if_writer` returns the running member while this site is the writer."""
    may_ask_s = time.monotonic() + SETTLED_WALL_S
    while True:
        await asyncio.sleep(ROUND_WALL_S)
        if (member := if_writer()) is None or member.replica is None:
            may_ask_s = time.monotonic() + SETTLED_WALL_S
            continue
        site = rules.may_take_lead_from(me, statuses())
        if site and exchange.round_trips[site].wall_s > FAR_WALL_S and time.monotonic() > may_ask_s:
            with suppress(OSError, msgspec.DecodeError, Unavailable):
                await _take_lead(exchange, site, statuses()[me].label, member.client, member.replica)
            may_ask_s = time.monotonic() + PATIENCE_WALL_S


async def _take_lead(
    exchange: StatusExchange, site: str, label: str, client: Client, replica: Replica
) -> None:
    async with asyncio.timeout(CALL_WALL_S):
        channel = await exchange.call(site, bool)
    with closing(channel):
        async with asyncio.timeout(CALL_WALL_S), replica.without_commits():
            channel.send(AskLead(label))
            if await channel.receive():
                await (
                    client.role()
                )  # The commits that follow are not to be repeated for this change of leader.
