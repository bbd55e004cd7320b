import asyncio
from contextlib import ExitStack
from functools import partial
from types import SimpleNamespace

import uvloop

from overfly.ground.network.open_streams import REPORT_BYTES
from overfly.model.ports import Seat
from overfly.runtime.layout import lay_out_locally
from overfly.runtime.node.station_streams import StreamsFromShards, StreamsToStations
from overfly.runtime.node.terrestrial import TO_STATION, Terrestrial, open_stream
from tests.credentials import identity_of
from tests.fleets import small

SEAT = Seat("oregon", 1, 1)


class End:
    """Stands for a core, and queues all that it is told."""

    def __init__(self) -> None:
        self.news = asyncio.Queue[tuple[object, object]]()
        self.watcher = SimpleNamespace(
            opened=partial(self.hear, news="opened"), ended=partial(self.hear, news="ended")
        )

    def hear(self, peer: object, news: object) -> None:
        self.news.put_nowait((peer, news))


def test_a_stream_carries_both_ways_and_both_ends_hear_when_it_opens_and_ends() -> None:
    async def scenario(held: ExitStack) -> None:
        addresses = lay_out_locally(small(), held).addresses("terrestrial")
        cut, shard, station = False, End(), End()
        network = Terrestrial("svalbard", addresses, lambda *_: False, identity_of("svalbard"), ["oregon"])
        from_shards = StreamsFromShards(lambda _: cut)
        network.on_stream[TO_STATION] = partial(from_shards.answer, station.watcher, station.hear)
        network.start(station.hear)
        call = partial(open_stream, identity_of("oregon"), addresses, TO_STATION)
        to_stations = StreamsToStations(SEAT, call, lambda _: cut, shard.watcher, shard.hear)

        async def both_hear(news: str) -> None:
            while news == "opened" and shard.news.empty():
                to_stations.connect(["svalbard"])
                await asyncio.sleep(0.01)
            assert [await shard.news.get(), await station.news.get()] == [("svalbard", news), (SEAT, news)]

        await both_hear("opened")
        to_stations.tell("svalbard", b"command")
        from_shards.tell(SEAT, b"report")
        assert await station.news.get() == ("oregon", b"command")
        assert await shard.news.get() == ("svalbard", b"report")

        cut = True
        to_stations.tell("svalbard", b"into the cut")
        await both_hear("ended")
        cut = False
        await both_hear("opened")

        to_stations.disconnect("svalbard")
        await both_hear("ended")
        await both_hear("opened")

        from_shards.tell(SEAT, bytes(REPORT_BYTES + 1))
        await both_hear("ended")

    with ExitStack() as held:
        uvloop.run(asyncio.wait_for(scenario(held), 60))
