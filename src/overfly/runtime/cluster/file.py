"""The cluster file: which nodes run on which host, and what mission time it is.

- Every node of the fleet is on exactly one host.
- A host's nodes take its ports in their order, from `first_port` up.
- Mission time follows from the wall clock alone, so hosts agree on it without a word between them.
"""

import json
import re
import textwrap
import tomllib
from collections import Counter
from datetime import datetime
from pathlib import Path

from msgspec import Struct

from overfly.model.errors import InputError
from overfly.model.fields import TABLE, Fields, suggestion
from overfly.model.fleet import Fleet
from overfly.runtime.layout import Layout, services_of

FIRST_PORT = 10_000
_LAST_PORT = 65_535
_MOST_HOSTS = 10_000
_MOST_NODES = 1_000_000
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")


class Host(Struct, frozen=True):
    name: str
    address: str
    first_port: int = FIRST_PORT
    nodes: tuple[str, ...] = ()


class Cluster(Struct, frozen=True):
    speed: float
    starts: datetime
    """When mission time is 0."""
    hosts: tuple[Host, ...]
    restored: datetime | None = None
    """When `overfly restore` last made it anew. A host does not start on a folder that was in use before that."""

    def mission_s(self, unix_s: float) -> float:
        """Below 0 before the start."""
        return (unix_s - self.starts.timestamp()) * self.speed

    @property
    def addresses(self) -> dict[str, str]:
        """By node."""
        return {node: host.address for host in self.hosts for node in host.nodes}

    def layout(self, fleet: Fleet) -> Layout:
        ports: dict[str, dict[str, int]] = {}
        for host in self.hosts:
            first = host.first_port
            for node in host.nodes:
                ports[node] = {service: first + i for i, service in enumerate(services_of(fleet, node))}
                first += len(ports[node])
        return Layout(self.addresses, {node: ports[node] for node in fleet.names})


def read_cluster(path: Path) -> Cluster:
    try:
        fields = Fields(tomllib.loads(path.read_text(encoding="utf-8")), str(path), TABLE)
    except OSError as error:
        raise InputError(
            f"{path}: cannot be read ({error.strerror}); `overfly cluster init` writes it"
        ) from None
    except ValueError as error:
        raise InputError(f"{path}: not TOML ({error}); mend that line") from None
    fields.allow(("speed", "starts", "restored", "host"))
    starts, restored = _time(fields, "starts"), _time(fields, "restored") if fields.has("restored") else None
    tables = fields.tables("host", Host.__struct_fields__, _MOST_HOSTS)
    return Cluster(fields.positive("speed"), starts, tuple(map(_host, tables)), restored)


def cluster_text(cluster: Cluster) -> str:
    lines = [
        "# After a change here, run `overfly cluster update`. See docs/operations.md.",
        f"speed = {cluster.speed!r}",
        f"starts = {cluster.starts.isoformat()}",
    ]
    if cluster.restored is not None:
        lines.append(f"restored = {cluster.restored.isoformat()}")
    for host in cluster.hosts:
        lines += ["", "[[host]]", f"name = {json.dumps(host.name)}", f"address = {json.dumps(host.address)}"]
        lines += [f"first_port = {host.first_port}", "nodes = ["]
        names = " ".join(f'"{node}",' for node in host.nodes)
        lines += [f"  {line}" for line in textwrap.wrap(names, 100, break_on_hyphens=False)] + ["]"]
    return "\n".join(lines) + "\n"


def check_cluster(cluster: Cluster, fleet: Fleet, place: object) -> None:
    for name, count in Counter(host.name for host in cluster.hosts).items():
        if count > 1 or not _NAME.fullmatch(name):
            raise InputError(
                f"{place}: host {name!r} needs a name of its own, of control bundles, digits and . _ -"
            )
    placed = Counter(node for host in cluster.hosts for node in host.nodes)
    for node in placed.keys() - fleet.index.keys():
        raise InputError(f"{place}: {node!r} is not in the fleet; {suggestion(node, fleet.names)}")
    for node in fleet.names:
        if placed[node] != 1:
            raise InputError(f"{place}: {node} is on {placed[node]} hosts; list it under exactly one")
    taken: dict[tuple[str, int], str] = {}
    layout = cluster.layout(fleet)
    for node, ports in layout.ports.items():
        for port in ports.values():
            if port > _LAST_PORT or taken.setdefault((layout.hosts[node], port), node) != node:
                raise InputError(f"{place}: {node} cannot have port {port}; change its host's `first_port`")


def _time(fields: Fields, name: str) -> datetime:
    time = fields.raw(name)
    if not isinstance(time, datetime) or time.tzinfo is None:
        raise fields.wrong(name, "a time with its zone, such as 2027-01-04T12:00:00Z")
    return time


def _host(fields: Fields) -> Host:
    nodes = [] if fields.is_empty("nodes") else fields.items("nodes", "node names", _MOST_NODES)
    first_port = fields.whole("first_port", 1, _LAST_PORT) if fields.has("first_port") else FIRST_PORT
    return Host(fields.text("name"), fields.text("address"), first_port, tuple(map(str, nodes)))
