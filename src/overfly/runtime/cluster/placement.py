"""Decides which host each node runs on.

- No two control sites share a host, since the fleet's guarantees assume that they fail independently.
- A node that already has a host stays there, because its disk is there.
- Any other node goes to the eligible host that has the fewest nodes. This assigns satellites round-robin, which spreads
  each orbital plane over the hosts.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.runtime.cluster.file import Host


def place(fleet: Fleet, hosts: Sequence[Host], ground: Sequence[Host] = ()) -> tuple[Host, ...]:
    """Assign every node that has no host yet, and return all the hosts with their nodes.

    Satellites go on `hosts`. Stations go on `ground` if it is given, and otherwise on `hosts` too. Each control site
    takes the first such host that has no site yet.
    """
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


def place_again(fleet: Fleet, hosts: Sequence[Host], old: Fleet) -> tuple[Host, ...]:
    """Return `hosts` with the nodes that `old` lacks assigned. Hosts that had only stations get no satellites."""
    ground = [host for host in hosts if _is_ground(host, old, fleet)]
    others = [host for host in hosts if host not in ground]
    return place(fleet, others, ground) if others else place(fleet, hosts)


def _is_ground(host: Host, *fleets: Fleet) -> bool:
    return {fleet.is_station(node) for fleet in fleets for node in host.nodes if node in fleet.index} == {
        True
    }
