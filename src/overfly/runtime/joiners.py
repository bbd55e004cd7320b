"""What a host needs for the nodes that join a running fleet: where they listen, and which of them are its own.

A host runs each joined node whose key it has. On one machine that is all of them, and their keys are issued as they
join. They then have loopback addresses of their own, with the ports that are reserved for the first control site.
"""

import ipaddress
from collections.abc import Iterator, Mapping

from overfly.contacts.notices import COMMITTED, Notice, NoticeFile
from overfly.model.fleets.almanac import FIRST_DIGEST, Almanac
from overfly.model.fleets.fleet import Fleet
from overfly.runtime.layout import LOOPBACK, Deployment, services_of
from overfly.security.identity import Address
from overfly.security.trust import issue_credentials

_FIRST_LOOPBACK = ipaddress.IPv4Address("127.1.0.0")


class Addresses(Mapping[str, Address]):
    """The address of each node that offers a service, by whatever roster the deployment's fleet has just now."""

    def __init__(self, deployment: Deployment, service: str) -> None:
        self._fleet, self._service, self._first = (
            deployment.fleet,
            service,
            deployment.layout.addresses(service),
        )
        self._places = deployment.places

    def __getitem__(self, node: str) -> Address:
        fleet = self._fleet
        if node not in fleet.joined or self._service not in services_of(fleet, node):
            return self._first[node]
        # A version's places serve only a host whose cluster file is older than the node.
        if self._places is None or not (place := self._places.get(node) or fleet.places.get(node)):
            return str(_FIRST_LOOPBACK + fleet.numbers[node]), self._first[fleet.sites[0]][1]
        host, first_port = place
        return host, first_port + services_of(fleet, node).index(self._service)

    def __iter__(self) -> Iterator[str]:
        return (node for node in self._fleet.names if node in self)

    def __len__(self) -> int:
        return sum(1 for _ in self)


class HostVersions:
    """The versions by which a host switches its nodes on and off: those of a run, or else the leader's notice."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._notice = NoticeFile(deployment.folders.contacts / COMMITTED, deployment.fleet)
        self._almanac, self._order = Almanac(deployment.changes), Notice().order

    def read(self) -> Almanac:
        """A notice that is damaged, or is a deposed leader's, must switch no node on or off."""
        if not self._deployment.changes and self._notice.poll():
            notice = self._notice.read()
            if notice.order >= self._order:
                self._order = notice.order
                self._almanac.set(notice.versions)
        return self._almanac

    def members(self, time_s: float) -> dict[str, int]:
        """Return the nodes that are to run by the versions last `read`, with the digest of the first that has each."""
        almanac, fleet = self._almanac, self._deployment.fleet
        members, roster = dict.fromkeys(fleet.first.names, FIRST_DIGEST), almanac.roster(fleet)
        for version in almanac.with_nodes:
            if version.nodes and version.at_s <= time_s:
                members |= dict.fromkeys(version.nodes.joining, almanac.digest_of(version.number))
        return {node: digest for node, digest in members.items() if not roster.has_retired(node, time_s)}

    def take_on(self, roster: Fleet, node: str) -> bool:
        """Return whether a node that has joined is this host's to run."""
        deployment = self._deployment
        if deployment.owner is None:
            issue_credentials(roster, {node: LOOPBACK}, deployment.credentials, deployment.secret)
        return (deployment.credentials / f"{node}.key").exists()
