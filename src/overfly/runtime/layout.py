"""The network addresses of a fleet's nodes, the folders of one host, and the settings that a node starts with."""

import errno
import hmac
import ipaddress
import random
import socket
from collections.abc import Container, Mapping
from contextlib import ExitStack
from functools import cache, cached_property, partial
from pathlib import Path

from msgspec import Struct

from overfly.model.codec import Extensible
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.file_description import FileDescription
from overfly.model.fleets.fleet import Fleet, Place
from overfly.model.fleets.variation import EXACT, Variation
from overfly.runs.events import EventLog
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.owner import Owner
from overfly.security.identity import Address
from overfly.security.own_certificate import OwnCertificate
from overfly.security.tokens import FIRST_TOKEN_BYTES
from overfly.security.trust import AUTHORITY

LOOPBACK = "127.0.0.1"
ARCHIVE = "archive"
_PORTS = range(10_000, 32_768)
"""The ports that nodes may be given. They lie below the range that Linux uses for outgoing connections."""
_BLOCK = 8
"""Fleets on one machine divide the ports in blocks of so many."""


class Layout(Extensible, frozen=True, dict=True):
    """Every node's host, and its port for each service that it offers. All hosts of a fleet use the same layout."""

    hosts: dict[str, str]
    ports: dict[str, dict[str, int]]

    def addresses(self, service: str) -> Mapping[str, Address]:
        """Return the address of each node that offers a service, such as `radio`, `terrestrial` or `api`."""
        return self._addresses.get(service, {})

    @cached_property
    def _addresses(self) -> dict[str, dict[str, Address]]:
        by_service: dict[str, dict[str, Address]] = {}
        for node, own in self.ports.items():
            for service, port in own.items():
                by_service.setdefault(service, {})[node] = self.hosts[node], port
        return by_service

    @property
    def api_ports(self) -> frozenset[int]:
        return frozenset(port for _, port in self.addresses("api").values())

    def urls(self, *, tls: bool = False) -> dict[str, str]:
        scheme = "https" if tls else "http"
        return {site: f"{scheme}://{host}:{port}" for site, (host, port) in self.addresses("api").items()}

    def members(self) -> list[MemberAddress]:
        return [
            MemberAddress(site, self.hosts[site], own["etcd peer"], own["etcd status"])
            for site, own in self.ports.items()
            if "api" in own
        ]


class Folders(Struct, frozen=True):
    """The paths of what one host keeps on disk.

    A node's core reads only its own folder and gauge, the clock and the contact plan.
    """

    work: Path
    events: Path
    logs: Path
    record: Path | None = None
    """The folder with a long-running fleet's events, logs and meters, and their archive.

    It is None for a single run.
    """
    sync_events: bool = False
    held_clock: Path | None = None
    """Where the clock's file is still open, if it has been deleted."""

    @property
    def nodes(self) -> Path:
        return self.work / "nodes"

    def node(self, name: str) -> Path:
        return self.nodes / name

    def catalogue(self, site: str) -> Path:
        """Return the folder of a site's index of products, which is built again if it is lost."""
        return self.work / "catalogues" / site

    def logbook(self, site: str) -> Path:
        return self.work / "logbooks" / site

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def open_events(self, name: str) -> EventLog:
        archive = self.record and self.record / ARCHIVE / "events"
        return EventLog(self.events / f"{name}.jsonl", synced=self.sync_events, archive=archive)

    @property
    def meters(self) -> Path:
        return (self.record or self.work) / "meters"

    @property
    def gauges(self) -> Path:
        """The folder of the batteries' gauges, which are no part of any node's disk."""
        return self.work / "gauges"

    @property
    def credentials(self) -> Path:
        """The folder of the nodes' credentials, for a fleet on one machine."""
        return self.work / "credentials"

    @property
    def snapshots(self) -> Path:
        return self.work / "snapshots"

    @property
    def contacts(self) -> Path:
        return self.work / "contacts"

    @property
    def clock(self) -> Path:
        return self.held_clock or self.work / "clock"

    @property
    def link_faults(self) -> Path:
        return self.work / "link_faults"

    @property
    def stats(self) -> Path:
        return self.work / "stats"


class Deployment(Struct, frozen=True):
    """Everything that a node is started with."""

    fleet: Fleet
    layout: Layout
    folders: Folders
    token: str
    etcd: Path
    planner_workers: int
    credentials: Path
    """The folder of the nodes' certificates and keys, as `issue_credentials` wrote it."""
    loopback_key: bytes | None = None
    """A shared key that authenticates contacts in place of TLS, or None to use TLS.

    It is allowed only if the whole fleet is on loopback. The API is then plain HTTP. Every other connection between
    nodes uses mutual TLS in any case.
    """
    variation: Variation = EXACT
    """How the world departs from the fleet's figures. It is for the radio and the computer, and never for a core."""
    is_in_cluster: bool = False
    """Whether the fleet has several hosts. They may share an address, so the layout does not tell."""
    owner: Owner | None = None
    """The cluster whose folders the control sites have. A fleet of `overfly up` has none."""
    session_key: bytes = b""
    """What tells a client's sessions that a run is of the same fleet. It outlasts each first token."""
    endorsed: frozenset[bytes] = frozenset()
    """As in `MakerKeys`."""
    fleet_id: str = ""
    """What the control sites' folders and the backups name, so that a restore can tell another fleet's folder."""
    restored_s: float | None = None
    """The Unix time of the restore that made this fleet. With `fleet_id`, it tells the fleet from its copies."""
    has_desks: bool = False
    """Whether each control site has an order desk. A run that plays a workload needs none."""
    changes: tuple[FleetVersion, ...] = ()
    """The versions that the world of a run follows, whatever its nodes hear. They are for the radio and the camera."""
    planning_name: str | None = None
    """The name in this host's certificate, if it has no nodes and only plans."""
    places: Mapping[str, Place] | None = None
    """In a cluster, where the cluster file has the nodes that join."""
    fleet_file: FileDescription | None = None
    """As in `SiteHost`."""
    host_of: Mapping[str, str] | None = None
    """In a cluster, the host of each name in a certificate: of each node, and of each host that only plans."""
    boot_s: float = 0
    """In a cluster, the mission time at which this host has started."""
    api_certificate: OwnCertificate | None = None
    """What this host's control sites show their clients, if not the fleet's certificate."""

    def __post_init__(self) -> None:
        for node, host in () if self.tls else self.layout.hosts.items():
            if not _is_loopback(host):
                raise InputError(f"{node}: would listen on {host}; off loopback a fleet needs TLS")

    @property
    def tls(self) -> bool:
        """Whether the API and the contacts use TLS."""
        return self.loopback_key is None

    @property
    def issued_token(self) -> str:
        """The token for `endpoints.json`, which has the rights and the name of the first token.

        Over plain HTTP a client sends it to whoever has the port, so it then holds only for this start.
        """
        return (
            hmac.digest(self.loopback_key, self.secret, "sha256")[:FIRST_TOKEN_BYTES].hex()
            if self.loopback_key
            else self.token
        )

    @property
    def other_fleets_ports(self) -> Container[int]:
        """The ports that `overfly up` may have served at, in another start or before a restore, and does not now."""
        return () if self.owner else frozenset(_PORTS) - self.layout.api_ports

    @property
    def secret(self) -> bytes:
        """What the control sites derive their keys from."""
        return self.token.encode()

    def listen_for_clients(self, site: str) -> socket.socket:
        """Open a site's API port. Outside a cluster it shares that with the launcher's reservation: see `_hold`."""
        address = self.layout.addresses("api")[site]
        return socket.create_server(address, backlog=socket.SOMAXCONN, reuse_port=self.owner is None)

    def urls(self) -> dict[str, str]:
        return self.layout.urls(tls=self.tls)

    @property
    def authority(self) -> Path | None:
        """The path of the CA certificate that API clients must trust, or None if the API does not use TLS."""
        return self.credentials / AUTHORITY if self.tls else None


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def lay_out_locally(fleet: Fleet, held: ExitStack, earlier: Layout | None = None) -> Layout:
    """Give every node ports on loopback, and reserve them until `held` closes.

    A port is reserved by a socket that is bound and never listens. The node can still listen on it as often as it
    restarts, while another fleet's search skips it. Nodes get their `earlier` ports if those are free.
    """
    first, is_ours = random.SystemRandom().randrange(len(_PORTS)), cache(partial(_claim_block, held))
    ports_in_turn = (port for port in (*_PORTS[first:], *_PORTS[:first]) if is_ours(port // _BLOCK))
    ports: dict[str, dict[str, int]] = {name: {} for name in fleet.names}
    wanted = [(name, service) for name in fleet.names for service in services_of(fleet, name)]
    if earlier is not None:
        for name, service in wanted:
            port = earlier.ports.get(name, {}).get(service)
            if port and is_ours(port // _BLOCK) and _hold(port, service, held, again=True):
                ports[name][service] = port
    for name, service in wanted:
        if service not in ports[name]:
            free = (port for port in ports_in_turn if _hold(port, service, held, again=False))
            ports[name][service] = next(free, 0)
            if not ports[name][service]:
                raise OverflyError(f"Too few free ports from {_PORTS[0]} to {_PORTS[-1]} for this fleet.")
    return Layout(dict.fromkeys(fleet.names, LOOPBACK), ports)


def services_of(fleet: Fleet, node: str) -> tuple[str, ...]:
    if node in fleet.sites:
        return ("api", "radio", "terrestrial", "etcd peer", "etcd status")
    return ("radio", "terrestrial") if fleet.is_station(node) else ("radio",)


def _claim_block(held: ExitStack, block: int) -> bool:
    """Claim a block of ports until `held` closes, by a name in Linux's abstract namespace. Return whether it was free.

    A fleet that starts again binds its earlier ports in the way that a node does, which no reservation prevents.
    """
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0overfly ports {block}")
    except OSError as error:
        claim.close()
        return error.errno != errno.EADDRINUSE  # Other systems have no such names.
    held.enter_context(claim)
    return True


def _hold(port: int, service: str, held: ExitStack, *, again: bool) -> bool:
    """Reserve `port` until `held` closes, and return whether that succeeded.

    With `again`, connections left in TIME_WAIT by the port's last use do not prevent the reservation.

    Clients send their token to whoever listens on an API port. So that is shared by `SO_REUSEPORT`, which Linux grants
    only to the same user, and nobody else can take it while its site is down. On other ports, both ends prove who
    they are.
    """
    holder, sharing = socket.socket(), socket.SO_REUSEPORT if service == "api" else socket.SO_REUSEADDR
    holder.setsockopt(socket.SOL_SOCKET, sharing, again)
    try:
        holder.bind((LOOPBACK, port))
    except OSError:
        holder.close()
        return False
    holder.setsockopt(socket.SOL_SOCKET, sharing, True)
    held.enter_context(holder)
    return True
