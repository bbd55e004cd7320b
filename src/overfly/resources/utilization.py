"""Finds the links and stores that are most heavily reserved, for the operator's overview."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.operations.overview import LinkLoad, Load, StoreLoad
from overfly.resources.kinds import STORE, TRANSMITTER
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S, FULL

AHEAD_S = 1800
CARRYING_AHEAD_S = 300
FULLEST = 6


def load_of(
    fleet: Fleet, contacts: ContactPlan, ledger: Ledger, now_s: float, down: Collection[str] = ()
) -> Load:
    """Return the crosslinks, passes and satellite stores that are most heavily reserved in the next half hour.

    What is still reserved at nodes that are `down` is left out, since it will not be used.
    """
    satellites, names, until_s = len(fleet.satellites), fleet.names, now_s + AHEAD_S
    is_up = np.array([name not in down for name in names])
    table = contacts.near(now_s).contacts
    upward = table.first[satellites]
    rows = np.flatnonzero((table.end_s[:upward] > now_s) & (table.start_s[:upward] < until_s))
    sender = np.searchsorted(table.first, rows, "right") - 1
    peer, start_s, end_s, mbps, lane = (column[rows] for column in table[1:6])
    transmitters = ledger.resources.first[TRANSMITTER, sender] + lane
    reserved_s = ledger.reserved_s(transmitters, start_s.astype(np.int64), end_s.astype(np.int64))
    guards_s = fleet.settings.open_guard_s + fleet.settings.close_guard_s
    share = np.minimum(reserved_s / np.maximum(end_s - start_s - guards_s, 1), 1)

    def fullest(among: NDArray[np.bool_]) -> tuple[LinkLoad, ...]:
        return tuple(
            LinkLoad(
                names[sender[i]],
                names[peer[i]],
                *map(float, (start_s[i], end_s[i], mbps[i], share[i].round(3))),
            )
            for i in _greatest(share * (among & is_up[sender] & is_up[table.peer[rows]]))
        )

    bins = np.arange(int(now_s) // BIN_S, int(until_s) // BIN_S + 1)
    with ledger.covering(now_s, until_s):
        cells = ledger.window.cells(now_s, until_s)
        levels = ledger.timelines.level[np.ix_(ledger.resources.first[STORE, :satellites], cells)] / FULL
    stores = tuple(
        StoreLoad(names[i], max(now_s, float(bins[levels[i].argmax()] * BIN_S)), float(levels[i].max()))
        for i in _greatest(levels.max(axis=1) * is_up[:satellites])
    )
    soon = (reserved_s > 0) & (start_s < now_s + CARRYING_AHEAD_S)
    carrying = tuple(zip(*(c[soon].tolist() for c in (sender, peer, start_s, end_s)), strict=True))
    links, passes = fullest(peer < satellites), fullest(peer >= satellites)
    return Load(until_s, links, passes, stores, ledger.processor_load(now_s, until_s), carrying)


def _greatest(values: NDArray[np.float64]) -> list[int]:
    used = np.flatnonzero(values)
    return [int(i) for i in used[np.argsort(-values[used], kind="stable")[:FULLEST]]]
