import asyncio
from contextlib import ExitStack

import pytest
import uvloop

from overfly.runtime.etcd import exchange
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.rules import MemberStatus, Phase
from overfly.runtime.layout import lay_out_locally
from tests.credentials import identity_of
from tests.fleets import small


def test_a_site_is_waited_for_as_long_as_it_is_gathering_its_remains(monkeypatch: pytest.MonkeyPatch) -> None:
    """A site with half a year of products takes longer to list them than a transfer may stand still."""
    monkeypatch.setattr(exchange, "STUCK_WALL_S", 2.5)

    async def share(remains: bool) -> bytes:
        await asyncio.sleep(exchange.STUCK_WALL_S + 0.5)
        return b"products"

    async def scenario(held: ExitStack) -> None:
        addresses = lay_out_locally(small(), held).addresses("terrestrial")
        members = [
            MemberAddress(name, addresses[name][0], 0, addresses[name][1]) for name in small().sites[:2]
        ]
        status = MemberStatus(Phase.LOOKING, "label")
        asker, holder = (
            exchange.StatusExchange(
                me, [other], lambda _: status, share, lambda _: False, identity_of(me.name), print
            )
            for me, other in (members, members[::-1])
        )
        serving = asyncio.create_task(holder.run())
        while not await asker.ask([members[1].name]):
            await asyncio.sleep(0.01)
        assert await asker.fetch_records(members[1].name, remains=True) == b"products"
        serving.cancel()

    with ExitStack() as held:
        uvloop.run(asyncio.wait_for(scenario(held), 60))
