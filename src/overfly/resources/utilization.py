"""Tells operators how heavily each kind of resource is reserved, and which links and stores most of all."""

import math
from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.operations.overview import LinkLoad, Load, StoreLoad
from overfly.model.operations.use import SAMPLE_S, Use
from overfly.resources.kinds import CAMERA, LINE_IN, LINE_OUT, PROCESSOR, STORE, TRANSMITTER
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S, FULL, Ints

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
    sender, transmitters, peer, start_s, end_s, mbps = _contacts(fleet, contacts, ledger, now_s, until_s)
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
            for i in _greatest(share * (among & is_up[sender] & is_up[peer]))
        )

    bins = np.arange(int(now_s) // BIN_S, int(until_s) // BIN_S + 1)
    levels = _store_levels(fleet, ledger, now_s, until_s)
    stores = tuple(
        StoreLoad(names[i], max(now_s, float(bins[levels[i].argmax()] * BIN_S)), float(levels[i].max()))
        for i in _greatest(levels.max(axis=1) * is_up[:satellites])
    )
    soon = (reserved_s > 0) & (start_s < now_s + CARRYING_AHEAD_S)
    carrying = tuple(zip(*(c[soon].tolist() for c in (sender, peer, start_s, end_s)), strict=True))
    links, passes = fullest(peer < satellites), fullest(peer >= satellites)
    return Load(until_s, links, passes, stores, ledger.processor_load(now_s, until_s), carrying)


def use_of(
    fleet: Fleet, contacts: ContactPlan, ledger: Ledger, now_s: float, down: Collection[str] = ()
) -> dict[str, Use]:
    """Return how much of each kind of resource is reserved for the next few minutes, at the nodes that are up."""
    satellites, resources, from_s = len(fleet.satellites), ledger.resources, int(now_s)
    until_s = from_s + SAMPLE_S
    is_up = np.array([not (name in down or fleet.has_retired(name, now_s)) for name in fleet.names])
    working = np.flatnonzero(is_up[:satellites])

    stations = satellites + np.flatnonzero(is_up[satellites:])

    def held(kind: int, nodes: Ints) -> tuple[NDArray[Any], Ints]:
        """Return the reserved seconds and all the seconds of each node that has units of this kind."""
        counts = resources.count[kind, nodes]
        firsts = np.repeat(resources.first[kind, nodes] - counts.cumsum() + counts, counts)
        units = firsts + np.arange(counts.sum())
        used_s = ledger.reserved_s(units, np.full_like(units, from_s), np.full_like(units, until_s))
        by_node_s = np.bincount(np.repeat(np.arange(len(nodes)), counts), used_s, len(nodes))
        return by_node_s[counts > 0], counts[counts > 0] * SAMPLE_S

    def together(*pools: tuple[NDArray[Any], Ints]) -> Use:
        """Work in one pool cannot move to another, so the busiest tenth is that of the busiest pool."""
        whole = _use(*map(np.concatenate, zip(*pools, strict=True)))
        return Use(whole.mean, max(_use(*pool).busiest for pool in pools))

    sender, transmitters, peer, start_s, end_s, _ = _contacts(fleet, contacts, ledger, from_s, until_s)
    start_s, end_s = (times.clip(from_s, until_s).astype(np.int64) for times in (start_s, end_s))
    reserved_s, is_open = ledger.reserved_s(transmitters, start_s, end_s), is_up[sender] & is_up[peer]

    def in_contact(among: NDArray[np.bool_], unit: Ints, most_s: Ints | int) -> Use:
        """`unit` has each contact's terminal or station, which can be in contact for `most_s`."""
        count = int(unit.max(initial=0)) + 1 if isinstance(most_s, int) else len(most_s)
        used_s, open_s = (
            np.bincount(unit[among], its[among], count) for its in (reserved_s, end_s - start_s)
        )
        return _use(used_s[open_s > 0], np.minimum(open_s, most_s)[open_s > 0])

    antennas = np.array([fleet.capabilities[name].antennas for name in fleet.names], np.int64)
    use = {
        "cameras": _use(*held(CAMERA, working)),
        "processors": together(held(PROCESSOR, working), held(PROCESSOR, stations)),
        "crosslinks": in_contact(is_open & (peer < satellites), transmitters, SAMPLE_S),
        "antennas": in_contact(is_open & (peer >= satellites), peer, antennas * SAMPLE_S),
        "stores": _use(_store_levels(fleet, ledger, from_s, until_s)[working].mean(axis=1), 1),
    }
    if resources.count[LINE_OUT].any():
        use["lines"] = together(held(LINE_OUT, stations), held(LINE_IN, stations))
    return use


def _use(used: NDArray[Any], room: NDArray[Any] | int) -> Use:
    """Sum up the units of one kind, each of which has `used` so much of its `room`."""
    if not len(used):
        return Use(0, 0)
    used, rooms = np.minimum(used, room), np.broadcast_to(room, used.shape)
    busiest = np.argsort(-used / rooms, kind="stable")[: math.ceil(len(used) / 10)]
    return Use(*(round(float(used[some].sum() / rooms[some].sum()), 4) for some in (slice(None), busiest)))


def _contacts(
    fleet: Fleet, contacts: ContactPlan, ledger: Ledger, from_s: float, until_s: float
) -> tuple[NDArray[Any], ...]:
    """Return the sender, transmitter, peer, start, end and rate of the contacts on which satellites may send."""
    table = contacts.near(from_s).contacts
    upward = table.first[len(fleet.satellites)]
    rows = np.flatnonzero((table.end_s[:upward] > from_s) & (table.start_s[:upward] < until_s))
    sender = np.searchsorted(table.first, rows, "right") - 1
    peer, start_s, end_s, mbps, lane = (column[rows] for column in table[1:6])
    return sender, ledger.resources.first[TRANSMITTER, sender] + lane, peer, start_s, end_s, mbps


def _store_levels(fleet: Fleet, ledger: Ledger, from_s: float, until_s: float) -> NDArray[np.float64]:
    """Return the share of each satellite's store that is reserved in each time bin."""
    with ledger.covering(from_s, until_s):
        stores, cells = (
            ledger.resources.first[STORE, : len(fleet.satellites)],
            ledger.window.cells(from_s, until_s),
        )
        return np.asarray(ledger.timelines.level[np.ix_(stores, cells)] / FULL)


def _greatest(values: NDArray[np.float64]) -> list[int]:
    used = np.flatnonzero(values)
    return [int(i) for i in used[np.argsort(-values[used], kind="stable")[:FULLEST]]]
