"""Keeps a control site's witnesses in step with the stations that join and retire.

Witnesses are needed while the job records are down, so the roster comes from the host's notice.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from overfly.aio.rpc import Streams
from overfly.model import codec
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.timeouts import SILENT_WALL_S
from overfly.runtime.clock import MissionClock
from overfly.runtime.durable import read_if_readable, write_durably
from overfly.runtime.etcd.witnesses import Witness, Witnesses, marking_key
from overfly.runtime.joiners import Addresses, HostVersions
from overfly.runtime.layout import Deployment
from overfly.runtime.node.terrestrial import Terrestrial
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.security.identity import Identity

_NOTE_FILE = "witness.note"


class _Note(codec.Extensible, frozen=True):
    """Under which key a site last left marks, and with whom."""

    key: bytes
    plain_stations: frozenset[str]


def _read_note(path: Path) -> _Note | None:
    with suppress(*UNDECODABLE):
        return codec.decode(read_if_readable(path) or b"", _Note)
    return None


class WitnessStations:
    def __init__(self, deployment: Deployment, site: str, identity: Identity) -> None:
        self._deployment, self._site, self._identity = deployment, site, identity
        self._versions, self._clock = HostVersions(deployment), MissionClock.open(deployment.folders.clock)
        self._stations = set[str]()
        folder, self._key = deployment.folders.node(site), marking_key(deployment.secret)
        self._note_path, own_mark = folder / _NOTE_FILE, Witness(folder, deployment.fleet.sites).held
        self._note = _read_note(self._note_path)
        self.witnesses = witnesses = Witnesses(self._key, (), (), self._call)
        self._read_roster()
        witnesses.endorsed = deployment.endorsed
        if self._note:
            witnesses.last_key = self._note.key if deployment.owner else None
            witnesses.marked = set(self._note.plain_stations)
        elif own_mark:
            witnesses.marked = set(witnesses.plain)
        witnesses.before_sealing = self._write_note
        witnesses.hear(own_mark, is_from_a_site=True)

    async def follow_roster(self) -> None:
        while True:
            await asyncio.sleep(SILENT_WALL_S)
            self._read_roster()

    def _write_note(self) -> None:
        if (note := _Note(self._key, self.witnesses.plain)) != self._note:
            self._note = note
            with suppress(OSError):
                write_durably(self._note_path, codec.encode(note))

    def _read_roster(self) -> None:
        deployment, now_s = self._deployment, self._clock.now()
        roster = self._versions.read().roster(deployment.fleet)
        stations = {one.name for one in roster.stations if not roster.has_retired(one.name, now_s)}
        if stations != self._stations:
            addresses = Addresses(replace(deployment, fleet=roster), "terrestrial")
            cut = LinkFaults(deployment.folders.link_faults, roster).cut
            self._stations, self._network = stations, Terrestrial(self._site, addresses, cut, self._identity)
            # When the whole fleet starts, a control site answers other stations only once the records serve.
            self.witnesses.follow(stations, stations.difference(roster.sites))

    async def _call(self, station: str) -> Streams:
        return await self._network.call_witness(station)
