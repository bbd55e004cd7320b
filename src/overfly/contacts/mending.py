"""Mends one block of the contact plan for new versions of the fleet, and changes nothing that is still legal.

Planning a block again would change most of it, since each choice of a contact follows from all earlier ones. So:

1. Each contact and opening of a satellite with a new orbit is *trimmed* to its longest part that the geometry still
   allows, and a crosslink to the rate that it allows. It keeps its terminals. If too little is left, it is dropped.
   So is one on a terminal or an antenna that its node no longer has.
2. Terminals and antennas that are then idle are given *added* contacts, if one end has lost a contact or is far from
   where an earlier version had it. So a satellite stays in touch however far it drifts. A node that joins gets
   all its contacts in this way.
3. A node that leaves keeps its contacts for as long as the plan is published, so that its removal can be put off.

Trimming takes work only for the satellites that have moved, but adding takes work for all. So not every version adds
contacts to every block: see `FleetVersion.adds_until_s`.

A trimmed contact lies within the old one, so it takes place even if neither end has heard of the new orbits. An added
one needs word at both ends, or else a pass becomes a hail. Each battery must be able to pay for it, and be full again
within the block.
"""

import math
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from overfly.contacts import crosslinks, encounters
from overfly.contacts.blocks import BlockPlanner, Contacts, both
from overfly.contacts.energy import BIN_S, HOUR_S, StandingDrain, add_load, can_bear, limits_of
from overfly.contacts.passes import STATION
from overfly.contacts.table import ContactTable, senders
from overfly.contacts.terminals import COLUMNS, END, FREE, KBPS, LANE_A, LANE_B, START, A, B, mark
from overfly.contacts.thinning import REACH_S
from overfly.contacts.trimming import Trimmer
from overfly.contacts.tuning import Tuning
from overfly.model.fleets.almanac import FIRST_VERSION, PUBLISHED_S, Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet, Station
from overfly.orbits.ephemeris import Ephemeris, Propagator
from overfly.orbits.kernel import Floats, Ints

NOTICE_S = 1800
"""No contact is added that begins sooner than this after its version does, since word must reach both ends."""
_FAR_KM = 50
_ADDED_IN = COLUMNS
"""While they are mended, rows have one more column, with the version that added them."""


class BlockMender(BlockPlanner):
    """Mends one block for the latest versions in `almanac`. Only the last of them may add contacts or change nodes."""

    def __init__(
        self, first: Fleet, almanac: Almanac, tuning: Tuning, block: int, bookable: Mapping[str, range]
    ) -> None:
        """`bookable` has each station's antennas that are left out of the standing plan."""
        super().__init__(roster := almanac.roster(first), tuning)
        self._roster, self._almanac, self._version = roster, almanac, almanac.versions[-1]
        self._bookable = bookable
        self._start_s, self._end_s = block * self.block_s, (block + 1) * self.block_s
        self._is_in_need = np.zeros(len(roster.names), np.bool_)
        """For each node, whether contacts may be added for its sake."""
        self._is_leaving = np.array([node in roster.leaving for node in roster.names])
        self._new_stations: list[int] = []
        self._has_new_antennas = False

    def mend(
        self,
        table: ContactTable,
        legal_in: int,
        before: Sequence[ContactTable],
        *,
        at_once: bool,
    ) -> ContactTable:
        """Return the mended block, given the `table` that it had in the version `legal_in`.

        It is mended for each later version in turn, or `at_once` if none of them has published it.

        `before` has the first version's blocks for the `REACH_S` before this one. What later versions have added there
        takes neither terminals nor energy from this block.
        """
        versions, filled_in = self._almanac.after(legal_in), legal_in
        if at_once:
            moved = (one for one in self._roster.satellites if self._almanac.has_moved(one.name, legal_in))
            timelines = {one.name: self._almanac.timeline(one, self._version.from_s) for one in moved}
            versions = (self._version.with_timelines(timelines),)
        else:
            earlier = reversed(self._almanac.versions[:-1])
            filled_in = next((one.number for one in earlier if self._has_filled(one)), FIRST_VERSION)
        kept = self._trimmed(self._possible(self._rows(table, legal_in)), legal_in, versions)
        if at_once or adds_from(self._version, self._start_s):
            kept = self._filled(kept, filled_in, before)
        # The order must not depend on the version at which the mending was taken up.
        return self._table(Contacts(*(rows[np.lexsort(rows[:, [LANE_B, A, B, START]].T)] for rows in kept)))

    def _has_filled(self, version: FleetVersion) -> bool:
        return adds_from(version, self._start_s) or not publishes(version, self._start_s)

    @cached_property
    def _propagator(self) -> Propagator:
        """Contacts are sought by the orbits at the block's end, and then trimmed to those before."""
        return Propagator(self._roster, self._almanac.fleet_at(self._roster, self._end_s).satellites)

    def _filled(self, kept: Contacts, filled_in: int, before: Sequence[ContactTable]) -> Contacts:
        """Add contacts for what has changed since the version `filled_in`."""
        is_moved = np.array([self._almanac.has_moved(node, filled_in) for node in self._fleet.names])
        is_far = self._is_far(FIRST_VERSION) | self._is_far(filled_in)
        self._is_in_need[: len(self._terminals)] |= is_moved[: len(self._terminals)] & is_far
        fitted = {node for v in self._almanac.with_nodes if v.number > filled_in for node in v.touched}
        self._is_in_need[[self._roster.index[node] for node in fitted]] = True
        joined = (node for node in fitted if self._almanac.joined_in(node) > filled_in)
        self._new_stations = [self._roster.index[node] for node in joined if self._roster.is_station(node)]
        self._has_new_antennas = any(map(self._roster.is_station, fitted))
        from_s = max(self._start_s, self._version.from_s + NOTICE_S)
        first, last = math.ceil(from_s / self._tick_s), self._end_s // self._tick_s
        if not self._is_in_need.any() or last - first <= self._footprint:
            return kept
        fixed = both(kept, self._rows(before[-1], FIRST_VERSION))
        fixed = Contacts(*(rows[:, :COLUMNS].copy() for rows in fixed))
        self._fixed_passes = fixed.passes.copy()
        self._fixed_passes[:, [START, END]] -= first
        # A pass may have been booked in any opening, so the satellite's radio is not free there.
        fixed = fixed._replace(passes=np.concatenate((fixed.passes, fixed.openings)))
        found = self._possible(self._in_service(self._fill(first, last - first, fixed)))
        added = Contacts(*(np.insert(rows, _ADDED_IN, self._version.number, axis=1) for rows in found))
        trimmer = self._trimmer(self._almanac)
        added, _ = trimmer.trim(added, trimmer.jumping, from_s)
        if self._fleet.power:
            added = self._affordable(added, [*before, self._table(kept)])
        return both(kept, added)

    def _in_service(self, added: Contacts) -> Contacts:
        """Leave out what needs a node or an antenna that an earlier version has given only from a later time on."""
        for version in self._almanac.with_nodes:
            if version.nodes and version.from_s > self._version.from_s:
                old = self._almanac.roster(self._roster, math.nextafter(version.from_s, 0)).capabilities
                lanes = np.array([node.antennas for node in old.values()], np.float64)
                lanes[: len(self._terminals)] = math.inf  # A satellite never gains terminals.
                lanes[[self._roster.index[node] for node in version.nodes.joining]] = 0
                first = (version.from_s + NOTICE_S) / self._tick_s
                added = Contacts(*(rows[_fits(rows, lanes) | (rows[:, START] >= first)] for rows in added))
        return added

    def _rows(self, table: ContactTable, legal_in: int) -> Contacts:
        """Return the rows that `table` was made from. Unless it says otherwise, its own version has added them."""
        nodes, sender = len(self._fleet.names), senders(table)
        rows = np.zeros((len(sender), COLUMNS + 1), np.int32)
        rows[:, _ADDED_IN] = table.added_in if len(table.added_in) else legal_in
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
        for from_s, until_s in pairwise((*sorted(one.from_s for one in self._almanac.with_nodes), math.inf)):
            if self._start_s < until_s and from_s < self._end_s + self.longest_s:
                contacts = self._possible_in(contacts, from_s, until_s)
        return contacts

    def _possible_in(self, contacts: Contacts, from_s: float, until_s: float) -> Contacts:
        """As `_possible`, for the contacts that overlap a span in which no hardware changes."""
        nodes = self._almanac.roster(self._roster, from_s).capabilities.values()
        terminals, antennas = (
            np.array([(node.terminals, node.antennas) for node in nodes]).T * ~self._has_left
        )

        def keep(rows: Ints, lanes: Ints) -> Ints:
            start_s, end_s = rows[:, [START, END]].T * self._tick_s
            is_kept = _fits(rows, lanes) | (end_s <= from_s) | (until_s <= start_s)
            self._is_in_need[rows[~is_kept][:, [A, B]]] = True
            return np.asarray(rows[is_kept])

        return Contacts(*map(keep, contacts, (terminals, antennas, antennas)))

    @cached_property
    def _has_left(self) -> NDArray[np.bool_]:
        leaving_s = np.array([self._roster.leaving.get(node, math.inf) for node in self._roster.names])
        return np.asarray(leaving_s + PUBLISHED_S <= self._start_s)

    def _trimmed(self, contacts: Contacts, legal_in: int, versions: Sequence[FleetVersion]) -> Contacts:
        trimmer = self._trimmer(self._almanac.up_to(legal_in))
        for version in versions:
            trimmer.follow(version)
            contacts, bereft = trimmer.trim(contacts, version.satellites, version.from_s)
        self._is_in_need[bereft] = True
        return contacts

    def _trimmer(self, almanac: Almanac) -> Trimmer:
        ticks = range(self._start_s // self._tick_s, (self._end_s + self.longest_s) // self._tick_s + 1)
        shortest_pass = math.ceil(self._pass_rules.shortest / 2)
        return Trimmer(self._roster, almanac, ticks, self._tick_s, self._crosslink_rules, shortest_pass)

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


def publishes(version: FleetVersion, start_s: float) -> bool:
    """Return whether the next version must keep what this one has in the block that starts at `start_s`."""
    return start_s < version.from_s + PUBLISHED_S


def adds_from(version: FleetVersion, start_s: float) -> bool:
    """Return whether a version may add contacts to the block that starts at `start_s`."""
    return version.adds_until_s is None or start_s < version.adds_until_s


def _fits(rows: Ints, lanes: Ints | Floats) -> NDArray[np.bool_]:
    """Return for each row whether both ends have its terminal or antenna, given how many each node has."""
    return np.asarray((rows[:, [LANE_A, LANE_B]] < lanes[rows[:, [A, B]]]).all(axis=1))
