"""Decides which host each node runs on.

- No two control sites share a host, since the fleet's guarantees assume that they fail independently.
- A node that already has a host stays there, because its disk is there.
- Any other node goes to the host of its kind that has the fewest nodes. Satellites are dealt out in turn, so one host
  never has a whole orbital plane.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.model.fleet import Fleet
from overfly.runtime.cluster.file import Host


def place(fleet: Fleet, hosts: Sequence[Host], ground: Sequence[Host] = ()) -> tuple[Host, ...]:
    """Put satellites on `hosts`, and stations on `ground` if it is given. Control sites take the first free hosts."""
    nodes = {host.name: [n for n in host.nodes if n in fleet.index] for host in (*ground, *hosts)}
    placed = {node for own in nodes.values() for node in own}
    for_stations = [host.name for host in ground or hosts]
    siteless = [name for name in for_stations if not set(nodes[name]) & set(fleet.sites)]
    for site in fleet.sites:
        if site not in placed:
            if not siteless:
                option = "--ground" if ground else "--host"
                raise InputError(
                    f"{len(fleet.sites)} control sites need a host each; give {option} that often"
                )
            nodes[siteless.pop(0)].append(site)
    for node in reversed(fleet.names):
        if node not in placed and node not in fleet.sites:
            choice = (siteless or for_stations) if fleet.is_station(node) else [host.name for host in hosts]
            nodes[min(choice, key=lambda name: len(nodes[name]))].append(node)
    return tuple(replace(host, nodes=tuple(nodes[host.name])) for host in (*ground, *hosts))


def place_again(fleet: Fleet, hosts: Sequence[Host]) -> tuple[Host, ...]:
    """Place the new nodes of a fleet that has changed. A host that has only stations gets no satellite."""
    ground = [host for host in hosts if _is_ground(fleet, host)]
    others = [host for host in hosts if host not in ground]
    return place(fleet, others, ground) if others else place(fleet, hosts)


def _is_ground(fleet: Fleet, host: Host) -> bool:
    staying = [node for node in host.nodes if node in fleet.index]
    return bool(staying) and all(map(fleet.is_station, staying))
