"""Schedules the fleet's contacts in blocks of two hours or more, each computed from the fleet file alone.

Some contacts must cross the boundary between two blocks, or else every link would drop at once. To get them, the time
around the boundary is scheduled separately, and only the contacts that span the boundary are used. The blocks on both
sides compute the same boundary contacts, and fit their own around them. A contact belongs to the block in which it
starts.
"""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from overfly.contacts import crosslinks, passes, slots
from overfly.contacts.encounters import stretches
from overfly.contacts.table import ContactTable, tabulate
from overfly.contacts.terminals import ABSENT, COLUMNS, END, FREE, KBPS, LANE_A, LANE_B, START, A, B, mark
from overfly.contacts.tuning import Tuning
from overfly.model.fleets.fleet import Fleet, Station
from overfly.orbits.earth import ground_point
from overfly.orbits.ephemeris import Ephemeris, Propagator, tracks_km
from overfly.orbits.kernel import Floats, Ints
from overfly.orbits.lru import LruCache
from overfly.orbits.windows import Sight, screen, windows

_TWO_HOURS_S = 7200
_GRAZING_SPHERE_KM = 6378.135
_SHELL_KM, _HORIZON_KM, _SPEED_KM_S = 7000, 5000, 7.5
"""A typical low orbit's radius, how far one satellite in it can see another, and how fast they move apart."""


class Contacts(NamedTuple):
    """Crosslinks, passes and openings, as rows with the columns in `terminals.py`. Times are ticks since 0."""

    crosslinks: Ints
    passes: Ints
    openings: Ints


_NONE = Contacts(*np.empty((3, 0, COLUMNS), np.int32))


class BlockPlanner:
    def __init__(self, fleet: Fleet, tuning: Tuning) -> None:
        self._fleet, self._tuning = fleet, tuning
        self._terminals = np.array([fleet.capabilities[s.name].terminals for s in fleet.satellites])
        link = fleet.crosslink
        times_s = (link.min_window_s, link.max_window_s, link.repoint_s, fleet.ground_link.repoint_s)
        assert link.tick_s is not None
        self._tick_s = link.tick_s if any(time_s % 10 for time_s in times_s) else 10
        self._guards_s = fleet.margin_s
        self._crosslink_rules, self._pass_rules = self._rules_for_crosslinks(), self._rules_for_passes()
        kinds = (self._crosslink_rules, self._pass_rules)
        self._footprint = max(rules.longest + rules.repoint for rules in kinds)
        self.longest_s = max(rules.longest for rules in kinds) * self._tick_s
        # A block is long enough that the boundary contacts at its two ends cannot overlap.
        self.block_s = _TWO_HOURS_S * math.ceil(4 * self._footprint * self._tick_s / _TWO_HOURS_S)
        self._boundaries: LruCache[int, Contacts] = LruCache(2)

    def plan(self, block: int) -> ContactTable:
        """Return the contacts that start in this block. Blocks before the epoch are empty."""
        if block < 0:
            return self._table(_NONE)
        ticks = self.block_s // self._tick_s
        before = self._boundaries.get(block * ticks, self._boundary_contacts) if block else _NONE
        after = self._boundaries.get((block + 1) * ticks, self._boundary_contacts)
        return self._table(both(self._fill(block * ticks, ticks, both(before, after)), after))

    def _boundary_contacts(self, border: int) -> Contacts:
        reach = self._footprint * 3 // 2
        around = self._fill(border - reach, 2 * reach, _NONE)

        def spanning(rows: Ints, repoint: int) -> Ints:
            return rows[(rows[:, START] < border) & (rows[:, END] + repoint > border)]

        return Contacts(
            spanning(around.crosslinks, self._crosslink_rules.repoint),
            spanning(around.passes, self._pass_rules.repoint),
            _NONE.openings,
        )

    def _fill(self, first: int, ticks: int, fixed: Contacts) -> Contacts:
        """Schedule contacts in the `ticks` ticks from `first`, around those in `fixed`, and return the new ones.

        Each new contact lies within that span, together with the time to repoint after it.
        """
        ephemeris = self._propagator.ephemeris(first * self._tick_s, (first + ticks) * self._tick_s)
        shift = np.zeros(COLUMNS, np.int32)
        shift[[START, END]] = first
        links = np.full((len(self._fleet.satellites), self._fleet.most_terminals, ticks), FREE, np.int32)
        links[np.arange(links.shape[1]) >= self._terminals[:, None]] = ABSENT
        between = self._crosslinks(ephemeris, first, links, fixed.crosslinks - shift)
        relays = links if self._is_dense else links[:0]
        down, openings = self._passes(ephemeris, first * self._tick_s, relays, fixed.passes - shift)
        return Contacts(between + shift, down + shift, openings + shift)

    def _crosslinks(self, ephemeris: Ephemeris, first: int, busy: Ints, fixed: Ints) -> Ints:
        rules, start_s, ticks = self._crosslink_rules, first * self._tick_s, busy.shape[2]
        for contact in fixed:
            mark(busy, contact, rules.repoint, True)
        tracks = tracks_km(ephemeris.km, start_s - ephemeris.first_s, float(self._tick_s), ticks)
        tracks[self._terminals == 0] = (
            np.nan
        )  # Such a satellite must not count among anyone's nearest neighbours.
        return self._assign_terminals(tracks, first, busy)

    def _assign_terminals(self, tracks: Floats, first: int, busy: Ints) -> Ints:
        if self._is_dense:
            return slots.assign(tracks, first, busy, self._crosslink_rules, self._tuning)
        return crosslinks.assign(tracks, self._encounters(tracks), busy, self._crosslink_rules)

    def _encounters(self, tracks: Floats) -> Ints:
        rules = self._crosslink_rules
        return stretches(tracks, 60 // self._tick_s, rules.shortest, rules.reach_km, self._tuning.neighbours)

    def _passes(self, ephemeris: Ephemeris, start_s: float, links: Ints, fixed: Ints) -> tuple[Ints, Ints]:
        """Return the standing passes, and the openings that they leave."""
        fleet, ticks = self._fleet, links.shape[2]
        busy = np.full((len(fleet.names), max(s.antennas for s in fleet.stations), ticks), FREE, np.int32)
        sight, end_s = Sight(fleet.ground_link.min_elevation_deg), start_s + ticks * self._tick_s
        found = []
        for node, station in enumerate(fleet.stations, len(fleet.satellites)):
            busy[node, [*self._bookable_lanes(station), *range(station.antennas, busy.shape[1])]] = ABSENT
            point = ground_point(station.lat, station.lon)
            screened = screen(ephemeris, point, 0, sight, start_s, end_s)
            seen = windows(ephemeris, screened, point, sight, start_s, end_s)
            first = np.ceil((seen.start_s - start_s) / self._tick_s)
            last = np.floor((seen.end_s - start_s) / self._tick_s)
            found.append(np.column_stack([seen.satellite, np.full(len(first), node), first, last]))
        for contact in fixed:
            mark(busy, contact, self._pass_rules.repoint, True)
        rows = np.concatenate(found).astype(np.int32)
        rows = rows[np.argsort(rows[:, passes.FIRST], kind="stable")]
        standing = passes.assign(rows, busy, links, self._pass_rules)
        return standing, self._on_bookable_antennas(self._openings(rows, busy, standing))

    def _openings(self, windows: Ints, busy: Ints, standing: Ints) -> Ints:
        return passes.find_openings(windows, busy, self._pass_rules)

    def _on_bookable_antennas(self, openings: Ints) -> Ints:
        """Return a row with a contact's columns for each of `openings` and each bookable antenna of its station."""
        fleet, found = self._fleet, [_NONE.openings]
        for node, station in enumerate(fleet.stations, len(fleet.satellites)):
            here = openings[openings[:, passes.STATION] == node]
            for antenna in self._bookable_lanes(station):
                rows = np.zeros((len(here), COLUMNS), np.int32)
                rows[:, [A, B, START, END]], rows[:, LANE_B] = here, antenna
                found.append(rows)
        return np.concatenate(found)

    def _table(self, contacts: Contacts) -> ContactTable:
        link, ground = self._fleet.crosslink, self._fleet.ground_link
        rows, openings = np.concatenate((contacts.crosslinks, contacts.passes)), contacts.openings
        is_pass = np.arange(len(rows)) >= len(contacts.crosslinks)
        rows[is_pass, LANE_A] = self._terminals[rows[is_pass, A]]
        mbps = np.clip(rows[:, KBPS] / 1000, max(link.min_mbps, 1e-6), link.max_mbps)
        down_mbps, up_mbps = (np.where(is_pass, rate, mbps) for rate in (ground.down_mbps, ground.up_mbps))
        every, nodes = np.concatenate([rows, rows, openings]), len(self._fleet.names)
        start_s, end_s = (every[:, edge] * float(self._tick_s) for edge in (START, END))
        order = np.argsort(start_s, kind="stable")
        columns = (
            np.concatenate([rows[:, B], rows[:, A], openings[:, B]]),
            start_s,
            end_s,
            np.concatenate([down_mbps, up_mbps, np.full(len(openings), ground.down_mbps)]),
            np.concatenate([rows[:, LANE_A], rows[:, LANE_B], openings[:, LANE_B]]),
            *every.T[COLUMNS:],
        )
        sender = np.concatenate([rows[:, A], rows[:, B], nodes + openings[:, A]])
        senders = nodes + len(self._fleet.satellites)
        return tabulate(senders, sender[order], [c[order] for c in columns], self.longest_s)

    def _rules_for_crosslinks(self) -> crosslinks.Rules:
        link, settings = self._fleet.crosslink, self._fleet.settings
        shortest = self._ticks(link.min_window_s)
        wanted = self._ticks(max(self._tuning.longest_s, 2 * self._guards_s))
        slowest_km = link.full_rate_km * math.sqrt(link.max_mbps / max(link.min_mbps, 1e-3))
        longest = min(int(link.max_window_s // self._tick_s), max(shortest, wanted))
        piece_mbit = settings.piece_mb * 8 / (1 - self._fleet.margin_share)
        two_pieces_s = self._guards_s + 2 * piece_mbit / link.max_mbps
        slot = self._ticks(max(self._tuning.slot_s, 2 * self._guards_s, 2 * link.repoint_s, two_pieces_s))
        return crosslinks.Rules(
            shortest=shortest,
            longest=longest,
            slot=min(max(slot, shortest), longest),
            repoint=self._ticks(link.repoint_s),
            guards=self._guards_s / self._tick_s,
            extra_cost=self._tuning.extra_cost_s / self._tick_s,
            repeat_discount=float(self._tuning.repeat_discount),
            piece=piece_mbit / self._tick_s,
            reach_km=float(min(link.max_range_km, slowest_km)),
            sphere_km=_GRAZING_SPHERE_KM + link.min_grazing_km,
            full_rate_km=float(link.full_rate_km),
            max_mbps=float(link.max_mbps),
        )

    def _rules_for_passes(self) -> passes.Rules:
        ground, tuning = self._fleet.ground_link, self._tuning
        shortest_s = max(tuning.shortest_pass_s, 2 * self._guards_s)
        two_pieces_s = self._guards_s + 2 * self._fleet.settings.piece_mb * 8 / ground.down_mbps
        turn_s = max(
            tuning.pass_s, shortest_s, min(max(2 * ground.repoint_s, two_pieces_s), tuning.longest_s)
        )
        times_s = (shortest_s, turn_s, max(turn_s, tuning.longest_s), ground.repoint_s, tuning.relay_s)
        return passes.Rules(*map(self._ticks, times_s))

    def _ticks(self, at_least_s: float) -> int:
        """Convert seconds to whole ticks, rounding up.

        The result is at least 1, so that even with no repointing time there is a gap between one contact of two nodes
        and their next.
        """
        return max(1, math.ceil(at_least_s / self._tick_s))

    def _bookable_lanes(self, station: Station) -> range:
        return range(station.antennas - self.bookable_antennas(station), station.antennas)

    def bookable_antennas(self, station: Station) -> int:
        """Return how many of a station's antennas are left out of the standing plan.

        Unless the fleet file says, that is half of them where satellites compete for antennas and can relay commands
        for each other. Elsewhere the standing plan gives a satellite most of the passes that it could have anyway.

        Nor are any left out where tiles come down to be merged, which they do if a station has processors and its line
        keeps up with a pass. A tile takes less time to send than an antenna takes to repoint, so standing passes, which
        many jobs share, carry more.
        """
        fleet = self._fleet
        is_busy = any(
            station.processors and fleet.capabilities[station.name].line_mbps >= fleet.ground_link.down_mbps
            for station in fleet.stations
        )
        elevation = math.radians(self._fleet.ground_link.min_elevation_deg)
        reach = math.acos(_GRAZING_SPHERE_KM / _SHELL_KM * math.cos(elevation)) - elevation
        in_sight = len(self._fleet.satellites) * (1 - math.cos(reach)) / 2
        is_crowded = self._is_dense and in_sight >= self._tuning.crowded * station.antennas
        chosen = station.antennas // 2 if is_crowded and not is_busy else 0
        return chosen if station.bookable is None else station.bookable

    @cached_property
    def _is_dense(self) -> bool:
        """Whether each satellite would have many others in range for a whole slot, if the fleet were evenly spread."""
        rules = self._crosslink_rules
        reach_km = min(rules.reach_km, _HORIZON_KM) - _SPEED_KM_S * rules.slot * self._tick_s / 2
        share = (max(reach_km, 0) / (2 * _SHELL_KM)) ** 2
        return bool(np.count_nonzero(self._terminals) * share >= self._tuning.dense_peers)

    @cached_property
    def _propagator(self) -> Propagator:
        return Propagator(self._fleet, self._fleet.satellites)


def both(one: Contacts, other: Contacts) -> Contacts:
    return Contacts(*(np.concatenate(rows) for rows in zip(one, other, strict=True)))
