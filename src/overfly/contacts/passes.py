"""Assigns the stations' antennas in short turns, each to the visible satellite that has waited longest.

Commands and products are small compared with what a pass carries, so how often a satellite has a pass matters more
than how long it lasts. Afterwards each pass is extended into any time that is still free.

A station's bookable antennas are left out. An *opening* is a time in which a pass could be booked on one of them: the
satellite is in sight, and the standing passes leave its radio free.
"""

import heapq
from typing import NamedTuple

import numpy as np

from overfly.contacts.terminals import COLUMNS, END, FREE, LANE_B, START, A, B, free_until, mark
from overfly.orbits.kernel import Ints, kernel

SATELLITE, STATION, FIRST, LAST = range(4)
"""The columns of a window in which a satellite is visible from a station. FIRST and LAST are ticks."""


class Rules(NamedTuple):
    """The limits for planning passes. Times are in ticks."""

    shortest: int
    turn: int
    longest: int
    repoint: int
    relay: int


@kernel
def assign(windows: Ints, busy: Ints, links: Ints, rules: Rules) -> Ints:
    """Schedule passes within the visibility `windows`, mark their antennas and radios in `busy`, and return them.

    `windows` must be sorted by first tick. `links` gives each crosslink terminal's peer at each tick, or is empty. A
    satellite counts as having waited less if it has a crosslink to one that has had a pass recently.
    """
    passes, window_of = [], []
    heard = np.full(len(busy), -busy.shape[2])
    again = np.zeros(len(windows), np.int64)
    in_sight, risen = [0][:0], 0
    for tick in range(busy.shape[2]):
        second_hand = np.minimum(heard, tick) - rules.relay
        for satellite in range(len(links)):
            for peer in links[satellite, :, tick]:
                if peer > FREE:
                    heard[satellite] = max(heard[satellite], second_hand[peer])
        while risen < len(windows) and windows[risen, FIRST] <= tick:
            in_sight.append(risen)
            risen += 1
        in_sight = [w for w in in_sight if windows[w, LAST] - tick >= rules.shortest]
        # Among satellites that have waited equally long, prefer the one that goes out of view first.
        waiting = [(heard[windows[w, SATELLITE]], windows[w, LAST], w) for w in in_sight if again[w] <= tick]
        heapq.heapify(waiting)
        while waiting:
            _, last, w = heapq.heappop(waiting)
            satellite, station = windows[w, SATELLITE], windows[w, STATION]
            limit = free_until(busy, satellite, 0, tick, min(last, tick + rules.turn) + rules.repoint)
            for antenna in range(busy.shape[1]):
                end = free_until(busy, station, antenna, tick, limit) - rules.repoint
                if end - tick >= rules.shortest:
                    contact = np.zeros(COLUMNS, np.int32)
                    contact[A], contact[B], contact[START], contact[END] = satellite, station, tick, end
                    contact[LANE_B] = antenna
                    mark(busy, contact, rules.repoint, True)
                    passes.append(contact)
                    window_of.append(w)
                    heard[satellite], again[w] = end, tick + rules.longest
                    break
    contacts = np.empty((len(passes), COLUMNS), np.int32)
    for i, contact in enumerate(passes):
        _spread(busy, contact, windows[window_of[i]], rules)
        contacts[i] = contact
    return contacts


@kernel
def find_openings(windows: Ints, busy: Ints, rules: Rules) -> Ints:
    """Return the parts of the visibility `windows` in which `busy` leaves the satellite's radio free, as windows.

    The radio is also free for the time to repoint after each. None is longer than `rules.longest`.
    """
    found = []
    for window in windows:
        tick = window[FIRST]
        while tick < window[LAST]:
            limit = min(window[LAST], tick + rules.longest) + rules.repoint
            end = free_until(busy, window[SATELLITE], 0, tick, limit) - rules.repoint
            if end > tick:
                opening = window.copy()
                opening[FIRST], opening[LAST] = tick, end
                found.append(opening)
            tick = max(end, tick + 1)
    openings = np.empty((len(found), windows.shape[1]), np.int32)
    for i, opening in enumerate(found):
        openings[i] = opening
    return openings


@kernel
def _spread(busy: Ints, contact: Ints, window: Ints, rules: Rules) -> None:
    radio, antenna = busy[contact[A], 0], busy[contact[B], contact[LANE_B]]
    while contact[END] < min(window[LAST], contact[START] + rules.longest, len(radio) - rules.repoint):
        if radio[contact[END] + rules.repoint] != FREE or antenna[contact[END] + rules.repoint] != FREE:
            break
        contact[END] += 1
    while contact[START] > max(window[FIRST], contact[END] - rules.longest):
        if radio[contact[START] - 1] != FREE or antenna[contact[START] - 1] != FREE:
            break
        contact[START] -= 1
    mark(busy, contact, rules.repoint, True)
