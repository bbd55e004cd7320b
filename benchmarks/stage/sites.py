"""The fork server of the stage's control sites. Their radios lead to the sky, and their work is counted."""

import asyncio
import signal
import sys
from functools import partialmethod
from typing import Any

from benchmarks.stage import wire
from benchmarks.stage.counters import Counters
from benchmarks.stage.direction import Backstage, Direction
from benchmarks.stage.profiler import Profiler, slow_down_shard
from overfly.aio.duties import start_duty
from overfly.ground.site import SiteCore
from overfly.runtime.etcd.witnesses import Witnesses
from overfly.runtime.host import fork_server
from overfly.runtime.node import ports, shard_process
from overfly.runtime.radio.context import tell

_WITNESSES, _HEARERS_OF_STAND_INS = 9, 14
"""Kestrel's numbers. More would fill the plain stations' one process, and neither is work of the leader's loop."""


class SkyRadio:
    """Stands for a site's radio, and hands every call to the site's antennas in the sky."""

    def __init__(self, backstage: Backstage, counters: Counters, name: str) -> None:
        self._backstage, self._counters = backstage, counters
        self._sky: asyncio.StreamWriter | None = None
        self._unsent: list[tuple[object, ...]] = [(name,)]

    async def start(self, core: SiteCore) -> None:
        reader, self._sky = await asyncio.open_unix_connection(self._backstage.sky, limit=wire.BUFFER_BYTES)
        for call in self._unsent:
            wire.send(self._sky, *call)
        start_duty(self._listen(reader, core))
        start_duty(self._counters.follow(core, Profiler(self._backstage, core)))

    async def _listen(self, reader: asyncio.StreamReader, core: SiteCore) -> None:
        while call := await wire.receive(reader):
            verb, args, options = call
            tell(getattr(core, verb), *args, **options)

    def _send(self, *call: object) -> None:
        if self._sky:
            wire.send(self._sky, *call)
        else:
            self._unsent.append(call)

    point = partialmethod(_send, "point")
    cancel = partialmethod(_send, "cancel")
    resume = partialmethod(_send, "resume")
    transmit = partialmethod(_send, "transmit")


def _ask_few_stations() -> None:
    follow, repeated = Witnesses.follow, SiteCore._repeated

    def follow_few(witnesses: Witnesses, every: list[str], plain: list[str]) -> None:
        few = set(sorted(plain)[:_WITNESSES])
        follow(witnesses, (set(every) - set(plain)) | few, few)

    Witnesses.follow = follow_few
    SiteCore._repeated = lambda core, beat, stations: repeated(core, beat, stations[:_HEARERS_OF_STAND_INS])


def _slow_down_shards(direction: Direction) -> None:
    make = shard_process.shard_core

    def make_slow(host: Any, *parts: Any) -> object:
        slow_down_shard(direction, host.clock)
        return make(host, *parts)

    if direction.shard_handicap > 1:
        shard_process.shard_core = make_slow


def main() -> None:
    backstage = Backstage.inherited()
    counters = Counters(backstage)
    counters.install()
    ports.Radio = lambda fleet, world, name, *_: SkyRadio(backstage, counters, name)
    fork_server.keep_tables = lambda *_: signal.pause()  # They are all made, and the next run needs them too.
    wire.call_patiently()
    _ask_few_stations()
    _slow_down_shards(backstage.direction)
    fork_server.main(*map(int, sys.argv[1:]))


if __name__ == "__main__":
    main()
