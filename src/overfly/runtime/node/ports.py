"""The ports of `model/ports.py`, implemented on a real clock, disk, radio and network."""

import asyncio
import math
import os
import sqlite3
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any, NoReturn, TypeVar

from overfly.aio.large_blocks import give_back_large_blocks
from overfly.aio.loop_errors import is_abandoned_lookup, is_closed_connection, report_loop_error
from overfly.contacts.notices import COMMITTED, NoticeFile
from overfly.contacts.plan import ContactPlan
from overfly.ground.products.objects import owner_of
from overfly.imaging.computer import OnBoardComputer
from overfly.model.events.event import Event
from overfly.model.events.failures import Crash
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.inventory import Damaged
from overfly.model.messaging.bundles import Bundle
from overfly.model.messaging.real_sizes import message_bytes
from overfly.model.ports import (
    STALE_S,
    Clock,
    ObjectStore,
    Planners,
    PlugIns,
    Records,
    Room,
    Seat,
    ShardProcesses,
    Witnessing,
)
from overfly.model.shares import Shares
from overfly.model.timeouts import SILENT_WALL_S
from overfly.runtime.clock import MissionClock
from overfly.runtime.etcd.witnesses import SatelliteWitness, Witness
from overfly.runtime.joiners import Addresses
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations.disks import upgrade_disk
from overfly.runtime.migrations.keys import maker_keys
from overfly.runtime.migrations.versions import upgraded_versions
from overfly.runtime.node.disk import SqliteDisk
from overfly.runtime.node.disk_errors import end_if_disk_error, ending_for_disk_errors
from overfly.runtime.node.gauge import FileGauge
from overfly.runtime.node.operator_log import OPERATOR_LOG, OperatorLog
from overfly.runtime.node.places import places_of
from overfly.runtime.node.plug_ins import ForkedPlugIns
from overfly.runtime.node.room import RoomGauge
from overfly.runtime.node.station_streams import StreamsFromShards
from overfly.runtime.node.terrestrial import Terrestrial
from overfly.runtime.node.true_orbits import TrueOrbits
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.runtime.radio.radio import Radio
from overfly.runtime.shipping.depot import Depot
from overfly.runtime.shipping.publisher import NoticePublisher
from overfly.runtime.shipping.stock import Stock
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.seals import CertifiedSeals
from overfly.security.trust import sealing_key

_To = TypeVar("_To")
_STORE_S, _STORE_WALL_S = 10.0, 0.25
"""The mission time and the wall time allowed for making a received piece durable. The longer of the two applies."""


def store_deadline_s(clock: Clock, closes_s: float) -> float:
    """Return the mission time by which a piece that has just arrived must be durable. A later store is an overrun.

    The deadline is at most `_STORE_S` after the contact ends at `closes_s`. The allowance in wall time does not extend
    that, because it depends on the speed that the run will achieve, which is not known yet.
    """
    return min(clock.now() + max(_STORE_S, _STORE_WALL_S * clock.speed), closes_s + _STORE_S)


class ProcessHost:
    """The services that every node's core is given in a real process: the clock, disk, radio and event log."""

    witness: Witnessing

    def __init__(self, deployment: Deployment, name: str, contacts: ContactPlan) -> None:
        self.is_in_cluster, self._fleet_id = deployment.is_in_cluster, deployment.fleet_id
        fleet, folders = deployment.fleet, deployment.folders
        self.name, self._folder = name, folders.node(name)
        self.clock = MissionClock.open(folders.clock)
        self.now = self.clock.now
        self._world = TrueOrbits(
            contacts.almanac, NoticeFile(folders.contacts / COMMITTED, fleet), deployment.changes
        )
        self.true_orbits = self._world.almanac
        true_fleet = partial(self.true_orbits.roster, fleet)
        self.link_faults = LinkFaults(folders.link_faults, fleet, true_fleet)
        hardware = self.true_orbits.roster(fleet, self.clock.now()).capabilities.get(name)
        try:
            self.disk = SqliteDisk(
                folders.node(name),
                self._stop_for_damage,
                (hardware or fleet.capabilities[name]).storage_mb,
                cluster=self._fleet_id,
            )
        except (Damaged, OSError, sqlite3.Error) as error:
            print(f"{name} restarts, since it cannot open its disk: {error}.", file=sys.stderr, flush=True)
            os._exit(1)
        self.disk.on_error = partial(end_if_disk_error, name)
        self._room = RoomGauge(self._folder, self.disk)
        upgrade_disk(self.disk, deployment)
        self._events = folders.open_events(name)
        self._events.syncs_later = fleet.is_station(name)
        self._after_sync: list[Callable[[], None]] | None = None
        """While a sync of the events is due, what is to be sent after it."""
        self._held_back: list[tuple[float, str, str, Mapping[str, object]]] | None = None
        self.listeners: list[Callable[[str, Mapping[str, Any]], None]] = []
        """Each of these is called with every event that the node logs."""
        if folders.record is not None:
            self.listeners.append(OperatorLog(folders.record / OPERATOR_LOG, name, self.clock.now).append)
        self.reject = Rejections(self.log)
        self.identity = Identity(deployment.credentials, name, self.reject)
        self.signing_key = self.identity.signing_key
        self.maker_keys = maker_keys(deployment, name)
        addresses = Addresses(deployment, "radio")
        self.radio = Radio(
            fleet,
            true_fleet,
            name,
            contacts.following(self.true_orbits),
            self.clock,
            self.link_faults,
            addresses,
            self.log,
            folders.meters / name,
            self.identity,
            deployment.loopback_key,
            deployment.variation,
        )

    @property
    def speed(self) -> float:
        return self.clock.speed

    @property
    def frozen_s(self) -> float:
        return self.clock.frozen_s

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        self.clock.at(time_s, callback)

    def log(self, event: Event) -> None:
        name, fields = event.line()
        if name == "started" and self._fleet_id:  # A restore must be able to tell whose log this is.
            fields["fleet_id"] = self._fleet_id
        if self._held_back is not None:
            self._held_back.append((self.clock.now(), self.name, name, fields))
            return
        try:
            self._events.write(self.clock.now(), self.name, name, fields)
        except OSError as error:
            end_if_disk_error(self.name, error)
            raise
        self._sync_soon(name)
        for listener in self.listeners:
            listener(name, fields)

    def sync_events(self) -> None:
        """Make the events durable, if the log is synced. That must come before anybody hears what follows from them."""
        if (waiting := self._after_sync) is not None:
            with ending_for_disk_errors(self.name):
                self._events.sync()
            self._after_sync = None
            for send in waiting:
                send()

    def _sync_soon(self, event: str) -> None:
        """The events of one turn of the loop share a sync. But a piece that is released is deleted at once."""
        if self._events.needs_sync and self._after_sync is None:
            self._after_sync = []
            asyncio.get_running_loop().call_soon(self.sync_events)
        if event == "released":
            self.sync_events()

    @contextmanager
    def logging_together(self) -> Iterator[None]:
        events: list[tuple[float, str, str, Mapping[str, object]]] = []
        self._held_back = events
        try:
            yield
        finally:
            self._held_back = None
        with ending_for_disk_errors(self.name):
            self._events.write_together(events)
        for _, _, event, fields in events:
            self._sync_soon(event)
            for listener in self.listeners:
                listener(event, fields)

    def room(self) -> Room:
        return self._room.read()

    def store_deadline_s(self, closes_s: float) -> float:
        return store_deadline_s(self, closes_s)

    def follow_world(self) -> None:
        almanac, digest = self.true_orbits, self.true_orbits.digest
        if self._world.catch_up():
            new = almanac.after(almanac.number_of(digest))
            self.radio.follow_new_orbits(min((version.from_s for version in new), default=math.inf))

    def point(self, contact: Contact) -> None:
        self.radio.point(contact)

    def cancel(self, contact: Contact) -> None:
        self.radio.cancel(contact)

    def uncancel(self, contact: Contact) -> None:
        self.radio.resume(contact)

    def transmit(self, peer: str, bundle: Bundle) -> None:
        self.sync_events()
        self.radio.transmit(peer, bundle)

    def _stop_for_damage(self, finding: str) -> NoReturn:
        """End the process. Its next start salvages the disk and reports the damage."""
        print(f"{self.name} restarts, since its disk is damaged: {finding}.", file=sys.stderr, flush=True)
        os._exit(1)

    def crash(self, error: BaseException) -> NoReturn:
        """Log a bug and end the process. Its state in memory may be wrong now, so the node restarts from its disk."""
        end_if_disk_error(self.name, error)
        try:
            print(f"{self.name} crashed at {self.now():.1f} s:", file=sys.stderr)
            traceback.print_exception(error)
            sys.stderr.flush()
            self.log(Crash([self.name], [], error=repr(error)))
            self._events.sync()
        finally:
            os._exit(1)


class SatelliteProcessHost(ProcessHost):
    def __init__(self, deployment: Deployment, name: str, contacts: ContactPlan) -> None:
        super().__init__(deployment, name, contacts)
        self.witness = SatelliteWitness(deployment.folders.node(name))
        self.seals = CertifiedSeals(deployment.credentials, name)
        self.gauge = FileGauge(deployment.folders.gauges / name)
        self.plug_ins = ForkedPlugIns(deployment.fleet)
        self.computer = OnBoardComputer(self, deployment.fleet, deployment.variation, self.true_orbits)


class StationProcessHost(ProcessHost):
    witness: Witness

    def __init__(self, deployment: Deployment, name: str, contacts: ContactPlan, steps: PlugIns) -> None:
        super().__init__(deployment, name, contacts)
        give_back_large_blocks()
        self.plug_ins = steps
        self.shares = Shares(time.monotonic, lambda turn: asyncio.get_running_loop().call_soon(turn))
        self.computer = OnBoardComputer(
            self, deployment.fleet, deployment.variation, self.true_orbits, apart=True
        )
        fleet, addresses = deployment.fleet, Addresses(deployment, "terrestrial")
        self.network = Terrestrial(
            name, addresses, self.link_faults.cut, self.identity, fleet.sites, message_bytes(fleet)
        )
        self.shard_streams = StreamsFromShards(partial(self.link_faults.cut, name))
        self.network.has_retired = lambda node: fleet.has_retired(node, self.now())
        self.witness = self.network.witness = Witness(deployment.folders.node(name), deployment.fleet.sites)

    def tell(self, station: str, message: bytes) -> None:
        self._send_after_sync(self.network.tell, station, message)

    def tell_shard(self, seat: Seat, message: bytes) -> None:
        self._send_after_sync(self.shard_streams.tell, seat, message)

    def _send_after_sync(self, send: Callable[[_To, bytes], None], to: _To, message: bytes) -> None:
        if self._after_sync is None:
            send(to, message)
        else:
            self._after_sync.append(partial(send, to, message))

    @property
    def stale_s(self) -> float:
        return max(STALE_S, SILENT_WALL_S * self.speed)

    def wall_s(self) -> float:
        return time.time()

    def long_bytes_from(self, station: str) -> int:
        return self.network.long_bytes[station]


class SiteProcessHost(StationProcessHost):
    behind_s = 0.0
    shards: ShardProcesses
    records: Records
    planners: Planners
    """These are assigned after this host is built, because they log through it.

    All are set before the core is created.
    """

    def __init__(self, deployment: Deployment, name: str, contacts: ContactPlan, steps: PlugIns) -> None:
        super().__init__(deployment, name, contacts, steps)
        self.sealing_key = sealing_key(deployment.secret)
        self.publisher = NoticePublisher(self, contacts)
        self.fleet_file = deployment.fleet_file
        self.depot = Depot(Stock(contacts))
        self.network.on_contacts = self.depot.serve
        self.objects: ObjectStore | None = None
        if (store := deployment.fleet.settings.product_store) is not None:
            # Its threads do not survive a fork.
            from overfly.runtime.node.object_store import S3ObjectStore

            owner = owner_of(deployment.fleet_id, deployment.restored_s)
            self.objects = S3ObjectStore(store, owner, places_of(deployment.folders.node(name)))

    def upgraded_versions(self, records: Mapping[str, bytes], fleet: Fleet) -> Mapping[str, bytes]:
        return upgraded_versions(records, fleet, self.now())


def crash_on_loop_errors(crash: Callable[[BaseException], NoReturn]) -> None:
    """Call `crash` for any exception that reaches the event loop, except a lost connection."""

    def handle(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        # The loop tries to close each generator that is collected. One of an ended term may still wait for its future.
        if isinstance(error, RuntimeError) and str(error).startswith(
            "aclose(): asynchronous generator is already"
        ):
            return
        is_lost = isinstance(error, ConnectionError) and "duty" not in context
        if error is None or is_lost or is_closed_connection(context) or is_abandoned_lookup(context):
            report_loop_error(loop, context)
        else:
            crash(error)

    asyncio.get_running_loop().set_exception_handler(handle)
