"""A site's path to the others may lose every large packet, and let the small ones through."""

import asyncio
import os
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

import pytest

from overfly.aio.rpc import Streams
from overfly.model.errors import Unavailable
from overfly.runtime.etcd.binary import find_etcd
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.state import encode_commit
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from tests.cluster.etcd_sites import free_addresses, issue_keys
from tests.cluster.test_etcd_witnesses import ignore, running

PACKET_BYTES = 1400
TRY_FOR_S = 20


def narrow(identity: Identity, is_narrow: Callable[[], bool]) -> None:
    """While `is_narrow`, a connection on which this site sends a large packet carries no more of its bytes."""
    call, answer = identity.call, identity.answer

    def narrowed(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> Streams:
        def write(send: Callable[[bytes], None], data: bytes) -> None:
            if len(data) > PACKET_BYTES and is_narrow():
                writer.write = ignore
            else:
                send(data)

        writer.write = partial(write, writer.write)
        return reader, writer

    async def call_narrowly(*to: object) -> Streams:
        return narrowed(*await call(*to))

    identity.call = call_narrowly
    identity.answer = lambda service, listener, callers, serve: answer(
        service, listener, callers, lambda caller, *streams: serve(caller, *narrowed(*streams))
    )


@pytest.mark.parametrize("leads", [False, True])
def test_the_records_take_a_write_though_one_site_can_send_no_large_packet(
    tmp_path: Path, leads: bool
) -> None:
    addresses, members, lame = free_addresses(3), list[Member](), list[int]()
    keys = issue_keys(addresses, tmp_path / "keys")
    for number, name in enumerate(address.name for address in addresses):
        identity = Identity(keys, name, Rejections(ignore))
        narrow(identity, partial(lame.__contains__, number))
        members.append(
            Member(
                name, addresses, tmp_path / name, find_etcd(), founding=True, log=ignore, identity=identity
            )
        )

    async def is_written() -> bool:
        async with AsyncExitStack() as stack:
            for member in members:
                await stack.enter_async_context(running(member))
            roles: list[bool] = []
            while leads not in roles:
                await asyncio.sleep(0.02)
                with suppress(Unavailable):
                    if all(member.replica for member in members):
                        roles = [(await member._incarnation.client.role())[1] for member in members]
            lame.append(roles.index(leads))
            sound, commit = members[lame[0] - 1], encode_commit({}, {"job": os.urandom(4 * PACKET_BYTES)}, ())
            with suppress(TimeoutError):
                async with asyncio.timeout(TRY_FOR_S):
                    while True:
                        with suppress(Unavailable):
                            if sound.replica and await sound.replica.commit(commit, 2):
                                return True
                        await asyncio.sleep(0.1)
            return False

    assert asyncio.run(is_written())
