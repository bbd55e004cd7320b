import asyncio
from contextlib import ExitStack

import pytest
import uvloop

from overfly.aio.frames import LENGTH_BYTES, frame, read_frame
from overfly.aio.rpc import Streams
from overfly.runtime.layout import lay_out_locally
from overfly.runtime.node import terrestrial
from overfly.runtime.node.terrestrial import MAX_CONNECTIONS, Terrestrial
from tests.credentials import identity_of
from tests.fleets import small


def test_short_messages_and_long_ones_each_arrive_in_order_unless_the_peer_is_down_or_cut_off() -> None:
    async def scenario(held: ExitStack) -> None:
        addresses = lay_out_locally(small(), held).addresses("terrestrial")
        cut, heard = False, asyncio.Queue[bytes]()
        oregon, svalbard = (
            Terrestrial(name, addresses, lambda a, b: cut, identity_of(name))
            for name in ("oregon", "svalbard")
        )
        oregon.start(lambda _, message: heard.put_nowait(message))

        async def first_heard_of_many(message: bytes) -> bytes:
            while heard.empty():
                oregon.tell("svalbard", message)
                await asyncio.sleep(0.01)
            oregon.tell("svalbard", b"last")
            first = await heard.get()
            while await heard.get() != b"last":
                pass
            return first

        oregon.tell("svalbard", b"nobody listens yet")
        oregon.tell("oregon", b"to itself")
        assert heard.empty()
        assert await heard.get() == b"to itself"

        svalbard.start(lambda _, message: heard.put_nowait(message))
        await first_heard_of_many(b"up")
        for messages in ([b"", *(b"%d" % i for i in range(500))], [bytes(3_000_000), b"1" * 3_000_000]):
            for message in messages:
                oregon.tell("svalbard", message)
            assert [await heard.get() for _ in messages] == messages
        assert svalbard.long_bytes["oregon"] == 6_000_000

        # A heartbeat does not wait for the part of a product that was sent before it.
        oregon.tell("svalbard", bytes(50_000_000))
        oregon.tell("svalbard", b"beat")
        assert [len(await heard.get()), len(await heard.get())] == [4, 50_000_000]

        cut = True
        oregon.tell("svalbard", b"into the cut")
        cut = False
        assert await first_heard_of_many(b"healed") == b"healed"

    with ExitStack() as held:
        uvloop.run(asyncio.wait_for(scenario(held), 60))


def test_a_station_does_not_gather_a_message_of_four_gigabytes() -> None:
    async def scenario() -> int:
        addresses = dict.fromkeys(("oregon", "svalbard"), ("", 0))
        oregon = Terrestrial("oregon", addresses, lambda a, b: False, identity_of("oregon"))
        reader = asyncio.StreamReader()
        reader.feed_data((2**32 - 1).to_bytes(LENGTH_BYTES) + bytes(1_000_000))
        reader.feed_eof()
        await oregon._next_message("svalbard", reader)
        return oregon.long_bytes["svalbard"]

    assert uvloop.run(scenario()) == 0


def test_a_plain_station_has_few_connections_and_one_long_message_at_a_time() -> None:
    async def scenario(held: ExitStack) -> None:
        addresses, heard = lay_out_locally(small(), held).addresses("terrestrial"), asyncio.Queue[int]()
        oregon = Terrestrial(
            "oregon", addresses, lambda a, b: False, identity_of("oregon"), ["svalbard"], 10**6
        )
        oregon.start(lambda _, message: heard.put_nowait(len(message)))
        writers = []  # A connection would end with its writer.

        async def sending(sender: str, size_bytes: int, sent_bytes: int) -> Streams:
            reader, writer = await identity_of(sender).call("terrestrial", "oregon", addresses["oregon"])
            writers.append(writer)
            writer.write(size_bytes.to_bytes(LENGTH_BYTES) + bytes(sent_bytes))
            return reader, writer

        older, _ = await sending("singapore", 10**6, 1000)
        while not oregon.long_bytes["singapore"]:
            await asyncio.sleep(0.01)
        await sending("singapore", 10**6, 10**6)
        assert (await heard.get(), await read_frame(older)) == (10**6, None)

        too_long, _ = await sending("singapore", 10**6 + 1, 0)
        assert await read_frame(too_long) is None
        await sending("svalbard", 10**7, 10**7)
        assert await heard.get() == 10**7

        lines = []
        for _ in range(MAX_CONNECTIONS + 1):
            lines.append(await sending("mingenew", 1, 1))
            await heard.get()
        assert await read_frame(lines[0][0]) is None
        lines[1][1].write(frame(b"still heard"))
        assert await heard.get() == 11

    with ExitStack() as held:
        uvloop.run(asyncio.wait_for(scenario(held), 60))


def test_a_plain_stations_flood_leaves_the_loop_to_others(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(terrestrial, "TURN_WALL_S", -1)  # One message a turn.

    async def scenario(held: ExitStack) -> None:
        addresses, heard = lay_out_locally(small(), held).addresses("terrestrial"), list[bytes]()

        def hear(_: str, message: bytes) -> None:
            heard.append(message)
            asyncio.get_running_loop().call_soon(heard.append, b"other work")

        Terrestrial("oregon", addresses, lambda a, b: False, identity_of("oregon")).start(hear)
        _, writer = await identity_of("singapore").call("terrestrial", "oregon", addresses["oregon"])
        writer.write(frame(b"flood") * 100)
        while len(heard) < 200:
            await asyncio.sleep(0.01)
        assert heard == [b"flood", b"other work"] * 100

    with ExitStack() as held:
        uvloop.run(asyncio.wait_for(scenario(held), 60))
