"""Keeps a control site's witnesses in step with the stations that join and retire.

Witnesses are needed while the job records are down, so the roster comes from the host's notice.
"""

import asyncio
import hmac
from contextlib import suppress

from msgspec.structs import replace

from overfly.aio.rpc import Streams
from overfly.model.timeouts import SILENT_WALL_S
from overfly.runtime.clock import MissionClock
from overfly.runtime.durable import read_if_readable, write_durably
from overfly.runtime.etcd.witnesses import Witness, Witnesses
from overfly.runtime.joiners import Addresses, HostVersions
from overfly.runtime.layout import Deployment
from overfly.runtime.node.terrestrial import Terrestrial
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.security.identity import Identity

_KEY_FILE = "witness.key"


class WitnessStations:
    def __init__(self, deployment: Deployment, site: str, identity: Identity) -> None:
        self._deployment, self._site, self._identity = deployment, site, identity
        self._versions, self._clock = HostVersions(deployment), MissionClock.open(deployment.folders.clock)
        self._stations = set[str]()
        folder, self._key = deployment.folders.node(site), hmac.digest(deployment.secret, b"marks", "sha256")
        self._key_path, own_mark = folder / _KEY_FILE, Witness(folder, deployment.fleet.sites).held
        self._noted_key = read_if_readable(self._key_path)
        self.witnesses = Witnesses(self._key, (), (), self._call)
        self.witnesses.last_key = self._noted_key or (self._key if own_mark else None)
        self.witnesses.before_sealing = self._note_key
        self.witnesses.hear(own_mark)
        self._read_roster()

    async def follow_roster(self) -> None:
        while True:
            await asyncio.sleep(SILENT_WALL_S)
            self._read_roster()

    def _note_key(self) -> None:
        if self._noted_key != self._key:
            self._noted_key = self._key
            with suppress(OSError):
                write_durably(self._key_path, self._key)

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
