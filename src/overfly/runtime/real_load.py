"""Refuses a fleet whose real bytes no host can carry.

This is no rule of the fleet file, since a simulation has no hosts, and a link's real rate follows the clock's speed.
It holds for a new fleet and for a changed one, and locks nobody out of a folder or a cluster that exists.
"""

import math

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet

CARRIED_MBPS = 4000
"""The most real bytes that one contact carries in TLS: see `journal/real-bytes.md`."""
LARGEST_PIECE_MB = 2000
"""The most real bytes of a planned piece. A piece may turn out twice as large, and a frame holds 4 GiB."""


def require_carried(fleet: Fleet, speed: float, place: object) -> None:
    require_pieces_carried(fleet, place)
    require_speed_carried(fleet, speed, place)


def require_pieces_carried(fleet: Fleet, place: object) -> None:
    """Raise `InputError` if a piece could be too large for a frame."""
    piece_mb, scale = fleet.settings.piece_mb, fleet.settings.byte_scale
    if piece_mb > LARGEST_PIECE_MB * scale:
        raise InputError(
            f"{place}, [overfly]: `piece_mb` is {piece_mb:g}, which at a `byte_scale` of {scale:g} is "
            f"{piece_mb / scale:,.0f} MB of real data; lower it to {LARGEST_PIECE_MB * scale:g}, or leave it out"
        )


def require_speed_carried(fleet: Fleet, speed: float, place: object) -> None:
    """Raise `InputError` if a link would have to carry more real bytes at `speed` than a contact can."""
    if speed > (most := top_speed(fleet)):
        table, key, mbps = _fastest_link(fleet)
        raise InputError(
            f"{place}, [{table}]: `{key}` is {mbps:g}, which at speed {speed:g} and a `byte_scale` of "
            f"{fleet.settings.byte_scale:g} is {CARRIED_MBPS * speed / most:,.0f} Mbit/s of real data, and a link "
            f"carries {CARRIED_MBPS:,}; lower the speed to {_rounded_down(most):g}, lower `{key}`, or raise "
            f"`byte_scale` to {math.ceil(mbps * speed / CARRIED_MBPS)}"
        )


def top_speed(fleet: Fleet) -> float:
    """Return the highest speed of the clock at which every link keeps its rate."""
    return CARRIED_MBPS * fleet.settings.byte_scale / _fastest_link(fleet)[2]


def _fastest_link(fleet: Fleet) -> tuple[str, str, float]:
    links = [("ground_link", "down_mbps", fleet.ground_link.down_mbps)]
    if fleet.most_terminals:
        links.append(("crosslink", "max_mbps", fleet.crosslink.max_mbps))
    if fleet.ground:
        links.append(("ground", "backhaul_mbps", fleet.ground.backhaul_mbps))
    return max(links, key=lambda link: link[2])


def _rounded_down(value: float) -> float:
    unit = 10.0 ** (math.floor(math.log10(value)) - 1)
    return math.floor(value / unit) * unit
