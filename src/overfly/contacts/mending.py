"""Mends one block of the contact plan for a new version of the fleet, and changes nothing that is still legal.

Planning a block again would change most of it, since each choice of a contact follows from all earlier ones. So:

1. Each contact and opening of a satellite with a new orbit is *trimmed* to its longest part that the geometry still
   allows, and a crosslink to the rate that it allows. It keeps its terminals. If too little is left, it is dropped.
   So is one on a terminal or an antenna that its node no longer has.
2. Terminals and antennas that are then idle are given *added* contacts, if one end has lost a contact or is far from
   where an earlier version had it. So a satellite stays in touch however far it drifts. A node that joins gets
   all its contacts in this way.
3. A node that leaves keeps its contacts for as long as the plan is published, so that its removal can be put off.

A trimmed contact lies within the old one, so it takes place even if neither end has heard of the new orbits. An added
one needs word at both ends. Each battery must be able to pay for it, and be full again within the block.
"""

import math
from collections.abc import Mapping, Sequence
from functools import cached_property

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.contacts import crosslinks, encounters
from overfly.contacts.blocks import BlockPlanner, Contacts, both
from overfly.contacts.energy import BIN_S, HOUR_S, StandingDrain, add_load, can_bear, limits_of
from overfly.contacts.passes import STATION
from overfly.contacts.table import ContactTable, senders
from overfly.contacts.terminals import COLUMNS, END, FREE, KBPS, LANE_A, LANE_B, START, A, B, mark
from overfly.contacts.thinning import REACH_S
from overfly.contacts.tuning import Tuning
from overfly.model.almanac import FIRST_VERSION, PUBLISHED_S, Almanac
from overfly.model.fleet import Fleet, Station
from overfly.orbits.earth import ground_point
from overfly.orbits.ephemeris import Ephemeris, Propagator, tracks_km
from overfly.orbits.kernel import Floats, Ints, kernel

NOTICE_S = 1800
"""No contact is added that begins sooner than this after its version does, since word must reach both ends."""
_FAR_KM = 50
_ELEVATION_MARGIN_KM = 0.1
"""It allows for interpolation, and is less than a new pass has, so that the smallest shifts trim nothing."""


class BlockMender(BlockPlanner):
    """Mends one block for the latest version in `almanac`."""

    def __init__(
        self, first: Fleet, almanac: Almanac, tuning: Tuning, block: int, bookable: Mapping[str, range]
    ) -> None:
        """`bookable` has each station's antennas that are left out of the standing plan."""
        roster, self._latest = almanac.roster(first), almanac.fleet_at(first, math.inf)
        super().__init__(replace(roster, satellites=self._latest.satellites), tuning)
        self._roster, self._almanac, self._version = roster, almanac, almanac.versions[-1]
        self._bookable = bookable
        self._start_s, self._end_s = block * self.block_s, (block + 1) * self.block_s
        self._is_in_need = np.zeros(len(roster.names), np.bool_)
        """For each node, whether contacts may be added for its sake."""
        self._is_leaving = np.array([node in roster.leaving for node in roster.names])
        self._new_stations: list[int] = []
        self._has_new_antennas = False

    def mend(self, table: ContactTable, legal_in: int, before: Sequence[ContactTable]) -> ContactTable:
        """Return the mended block, given the `table` that it had in the version `legal_in`.

        `before` has the first version's blocks for the `REACH_S` before this one. What later versions have added there
        takes neither terminals nor energy from this block.
        """
        is_moved = np.array([self._almanac.has_moved(node, legal_in) for node in self._fleet.names])
        kept = self._trimmed(self._possible(self._rows(table)), is_moved)
        is_far = self._is_far(FIRST_VERSION) | self._is_far(legal_in)
        self._is_in_need[: len(self._terminals)] |= is_moved[: len(self._terminals)] & is_far
        fitted = {node for v in self._almanac.after(legal_in) if v.nodes for node in v.nodes.hardware}
        self._is_in_need[[self._roster.index[node] for node in fitted]] = True
        joined = (node for node in fitted if self._almanac.joined_in(node) > legal_in)
        self._new_stations = [self._roster.index[node] for node in joined if self._roster.is_station(node)]
        self._has_new_antennas = any(map(self._roster.is_station, fitted))
        from_s = max(self._start_s, self._version.from_s + NOTICE_S)
        first, last = math.ceil(from_s / self._tick_s), self._end_s // self._tick_s
        if self._is_in_need.any() and last - first > self._footprint:
            fixed = both(kept, self._rows(before[-1]))
            self._fixed_passes = fixed.passes.copy()
            self._fixed_passes[:, [START, END]] -= first
            # A pass may have been booked in any opening, so the satellite's radio is not free there.
            fixed = fixed._replace(passes=np.concatenate((fixed.passes, fixed.openings)))
            added = self._possible(self._fill(first, last - first, fixed))
            kept = both(
                kept, self._affordable(added, [*before, self._table(kept)]) if self._fleet.power else added
            )
        return self._table(kept)

    def _rows(self, table: ContactTable) -> Contacts:
        """Return the rows that `table` was made from."""
        nodes, sender = len(self._fleet.names), senders(table)
        rows = np.zeros((len(sender), COLUMNS), np.int32)
        rows[:, A], rows[:, B], rows[:, KBPS] = sender % nodes, table.peer, np.round(table.mbps * 1000)
        rows[:, START], rows[:, END] = table.start_s // self._tick_s, table.end_s // self._tick_s
        rows[:, LANE_A], rows[:, LANE_B] = table.lane * (table.peer < len(self._terminals)), table.lane
        there, back = rows[sender < table.peer], rows[(table.peer < sender) & (sender < nodes)]
        there = there[np.lexsort(there[:, [A, B, START]].T)]
        there[:, LANE_B] = back[np.lexsort(back[:, [B, A, START]].T), LANE_B]
        is_pass = there[:, B] >= len(self._terminals)
        return Contacts(there[~is_pass], there[is_pass], rows[sender >= nodes])

    def _possible(self, contacts: Contacts) -> Contacts:
        """Leave out the contacts of nodes that have long left, and those on terminals or antennas that are gone."""
        nodes = self._latest.capabilities.values()
        terminals, antennas = (
            np.array([(node.terminals, node.antennas) for node in nodes]).T * ~self._has_left
        )

        def keep(rows: Ints, lanes: Ints) -> Ints:
            is_kept = (rows[:, [LANE_A, LANE_B]] < lanes[rows[:, [A, B]]]).all(axis=1)
            is_kept |= rows[:, END] * self._tick_s <= self._version.from_s
            self._is_in_need[rows[~is_kept][:, [A, B]]] = True
            return np.asarray(rows[is_kept])

        return Contacts(*map(keep, contacts, (terminals, antennas, antennas)))

    @cached_property
    def _has_left(self) -> NDArray[np.bool_]:
        leaving_s = np.array([self._roster.leaving.get(node, math.inf) for node in self._roster.names])
        return np.asarray(leaving_s + PUBLISHED_S <= self._start_s)

    def _trimmed(self, contacts: Contacts, is_moved: NDArray[np.bool_]) -> Contacts:
        tick_s, rules, stations = self._tick_s, self._crosslink_rules, self._fleet.stations
        first = int(max(self._start_s, self._version.from_s) // tick_s)
        ticks = (self._end_s + self.longest_s) // tick_s - first + 1
        ephemeris = self._propagator.ephemeris(first * tick_s, (first + ticks) * tick_s)
        tracks = tracks_km(ephemeris.km, first * tick_s - ephemeris.first_s, float(tick_s), ticks)
        points = np.array([ground_point(station.lat, station.lon) for station in stations])
        sine = math.sin(math.radians(self._fleet.ground_link.min_elevation_deg))

        def trim(rows: Ints, shortest: int) -> Ints:
            _trim(rows, is_moved, tracks, first, points, sine, rules)
            is_kept = rows[:, END] - rows[:, START] >= shortest
            self._is_in_need[rows[~is_kept][:, [A, B]]] = True
            return np.asarray(rows[is_kept])

        return Contacts(*map(trim, contacts, (rules.shortest, math.ceil(self._pass_rules.shortest / 2), 1)))

    def _affordable(self, added: Contacts, tables: Sequence[ContactTable]) -> Contacts:
        """Return those of the `added` contacts that the batteries can pay for, besides all that are in `tables`."""
        fleet, first_bin = self._roster, max(self._start_s - REACH_S, 0) // BIN_S
        standing = StandingDrain(fleet, range(len(fleet.satellites)), self._almanac)
        drain_wh, _ = standing.with_contacts(tables, first_bin, self._end_s // BIN_S - first_bin)

        def pay(row: Ints, watts: Floats) -> bool:
            start_s, end_s = row[[START, END]] * float(self._tick_s)
            payers = [node for node in row[[A, B]] if node < len(drain_wh)]
            bins, tried_wh = (
                (int(start_s // BIN_S) - first_bin, int(end_s // BIN_S) - first_bin),
                drain_wh[payers],
            )
            for payer, its_wh in zip(payers, tried_wh, strict=True):
                add_load(its_wh, first_bin, start_s, end_s, watts[payer])
                if not can_bear(its_wh, 0.0, *bins, limits_of(fleet, fleet.names[payer]).booked_wh, 0):
                    return False
            drain_wh[payers] = tried_wh
            return True

        passes = added.passes[[pay(row, standing.watts.downlink) for row in added.passes]]
        drain_wh += self._tuning.work_share * standing.watts.compute[:, None] * BIN_S / HOUR_S
        links = added.crosslinks[[pay(row, standing.watts.crosslink) for row in added.crosslinks]]
        return Contacts(links, passes, added.openings)

    def _is_far(self, version: int) -> NDArray[np.bool_]:
        """Return for each satellite whether it is far from where an earlier version had it."""
        fleet, times_s = self._roster, np.linspace(self._start_s, self._end_s, 5)
        earlier_km = Propagator(fleet, fleet.satellites, self._almanac.up_to(version)).positions_km(times_s)
        apart_km = np.linalg.norm(self._propagator.positions_km(times_s) - earlier_km, axis=-1)
        return np.asarray(~(apart_km < _FAR_KM).all(axis=0))

    def _assign_terminals(self, tracks: Floats, first: int, busy: Ints) -> Ints:
        tracks[self._is_leaving[: len(tracks)]] = np.nan
        near = self._encounters(tracks)
        is_wanted = self._is_in_need[near[:, [encounters.A, encounters.B]]].any(axis=1)
        near = near[is_wanted]
        near[:, encounters.ENCOUNTER] = np.unique(near[:, encounters.ENCOUNTER], return_inverse=True)[1]
        return crosslinks.assign(tracks, near, busy, self._crosslink_rules)

    def _passes(self, ephemeris: Ephemeris, start_s: float, links: Ints, fixed: Ints) -> tuple[Ints, Ints]:
        is_wanted = (self._is_in_need | self._has_new_antennas) & ~self._is_leaving
        km = np.where(is_wanted[: len(self._terminals), None], ephemeris.km, np.nan)
        passes, openings = super()._passes(ephemeris._replace(km=km), start_s, links, fixed)
        return passes[~self._is_leaving[passes[:, B]]], openings[~self._is_leaving[openings[:, B]]]

    def _openings(self, windows: Ints, busy: Ints, standing: Ints) -> Ints:
        """A new station's openings may overlap those of its neighbours, as in the first plan."""
        if not self._new_stations:
            return super()._openings(windows, busy, standing)
        is_new, passing = np.isin(windows[:, STATION], self._new_stations), np.full_like(busy, FREE)
        for contact in (*self._fixed_passes, *standing):
            mark(passing, contact, self._pass_rules.repoint, True)
        old = super()._openings(windows[~is_new], busy, standing)
        return np.concatenate((old, super()._openings(windows[is_new], passing, standing)))

    def _bookable_lanes(self, station: Station) -> range:
        return self._bookable[station.name]


@kernel
def _trim(
    rows: Ints,
    is_moved: NDArray[np.bool_],
    tracks: Floats,
    first: int,
    points: Floats,
    sin_elevation: float,
    rules: crosslinks.Rules,
) -> None:
    """Cut each row of a moved satellite down to its longest legal part. The `tracks` begin at the tick `first`."""

    def kbps_at(row: Ints, tick: int) -> int:
        if tick < first:
            return int(row[KBPS])
        if row[B] < len(tracks):
            mbps = crosslinks.rate_mbps(tracks, row[A], row[B], tick - first, rules)
            return min(int(row[KBPS]), int(1000 * mbps)) if mbps else -1
        place, up = points[row[B] - len(tracks)]
        line = tracks[row[A], tick - first] - place
        spare_km = (line * up).sum() - sin_elevation * math.sqrt((line * line).sum())
        return int(row[KBPS]) if spare_km >= _ELEVATION_MARGIN_KM else -1

    for i, row in enumerate(rows):
        if row[END] > first and (is_moved[row[A]] or is_moved[row[B]]):
            since, kbps = int(row[START]), int(row[KBPS])
            start, end, best_kbps = since, since, kbps
            for tick in range(row[START], row[END] + 1):
                kbps = min(kbps, kbps_at(row, tick))
                if kbps < 0:
                    since, kbps = tick + 1, int(row[KBPS])
                elif tick - since > end - start:
                    start, end, best_kbps = since, tick, kbps
            rows[i, START], rows[i, END], rows[i, KBPS] = start, end, best_kbps
