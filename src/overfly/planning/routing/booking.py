"""Books passes on demand, in the openings that the standing contact plan leaves on the stations' bookable antennas.

A booked pass reserves the satellite's radio and one antenna. It opens just before its first batch is sent, stays open
for a little after its last, and is followed by the time to repoint. A later batch lengthens the pass if it can.

The satellite must have word of the pass in time to point for it. A source has that from its command, and a relay from
the first batch that it receives.
"""

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.table import first_row_from
from overfly.orbits.kernel import lean_kernel
from overfly.planning.routing.network import Network
from overfly.resources import timelines as tl
from overfly.resources.kinds import TRANSMITTER
from overfly.resources.timelines import NEVER, Timelines, first_gap, try_reserve


@lean_kernel
def is_opening(net: Network, row: int) -> bool:
    """Return whether a row of the contact table is an opening, and not a standing contact."""
    return bool(net.contacts.first[len(net.usable)] <= row < len(net.contacts.peer))


@lean_kernel
def _radio_and_antenna(net: Network, satellite: int, opening: int) -> tuple[int, int]:
    table = net.contacts
    radio = net.resources[TRANSMITTER, satellite + 1] - 1  # It is the last of the satellite's transmitters.
    return radio, net.resources[TRANSMITTER, table.peer[opening]] + table.lane[opening]


@lean_kernel
def first_booking(
    net: Network,
    timelines: Timelines,
    satellite: int,
    stations: NDArray[np.bool_],
    word_s: int,
    ready_s: int,
    air_s: int,
    limit_s: int,
) -> tuple[int, int]:
    """Find the first pass over `stations` that could be booked to send for `air_s`, between `ready_s` and `limit_s`.

    The satellite has word of it at `word_s`. Return the opening and when sending begins, or -1 and NEVER.
    """
    table, rules, sender = net.contacts, net.booking, len(net.usable) + satellite
    from_s = max(ready_s - net.open_guard_s, word_s + rules.pointing_s)
    tail_s = rules.slack_s + rules.repoint_s
    length_s, found, best_s = net.open_guard_s + air_s + tail_s, -1, NEVER
    last = table.first[sender + 1]
    for opening in range(
        first_row_from(table.start_s, table.first[sender], last, from_s - table.longest_s), last
    ):
        opens_s = max(from_s, int(table.start_s[opening]))
        if opens_s + length_s > limit_s + tail_s:
            break
        if not stations[table.peer[opening]]:
            continue
        until_s = min(int(table.end_s[opening]) + rules.repoint_s, limit_s + tail_s)
        radio, antenna = _radio_and_antenna(net, satellite, opening)
        while opens_s != NEVER:
            antenna_s = first_gap(timelines.busy, antenna, opens_s, length_s, until_s)
            opens_s = first_gap(timelines.busy, radio, antenna_s, length_s, until_s)
            if opens_s == antenna_s:
                break
        if opens_s != NEVER:
            found, best_s = opening, opens_s + net.open_guard_s
            limit_s = best_s + air_s - 1
    return found, best_s


@lean_kernel
def can_lengthen(net: Network, opening: int, last_end_s: int, start_s: int, end_s: int) -> bool:
    """Return whether a pass whose last batch ends at `last_end_s` may take another from `start_s` to `end_s`.

    It may not outlast its opening, or stand idle for longer than it takes to end it and to point for another.
    """
    rules = net.booking
    is_soon = start_s - last_end_s <= rules.slack_s + rules.repoint_s + rules.pointing_s
    return is_soon and end_s + rules.slack_s <= net.contacts.end_s[opening]


@lean_kernel
def reserve_pass(
    net: Network, timelines: Timelines, step: int, satellite: int, opening: int, from_s: int, last_end_s: int
) -> bool:
    """Reserve the radio and the antenna from `from_s`, for a pass whose last batch so far ends at `last_end_s`.

    Return whether both are free. If not, the caller must undo the reservations made so far.
    """
    until_s = last_end_s + net.booking.slack_s + net.booking.repoint_s
    radio, antenna = _radio_and_antenna(net, satellite, opening)
    return try_reserve(timelines, radio, from_s, until_s, 0, tl.PASS, step, 0) and try_reserve(
        timelines, antenna, from_s, until_s, 0, tl.PASS, step, 0
    )
