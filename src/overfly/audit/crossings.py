"""Checks that each piece came from a node that held it, within one working contact with enough capacity.

Time for which the sender was paused is not airtime. Between stations there are no contacts, but nothing crosses a
partition, and `lines.py` checks the rates.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from overfly.audit.context import Audit
from overfly.audit.events import Kept, Relayed, Stored
from overfly.audit.holdings import Part, Traces, piece_named
from overfly.audit.job_log import JobLog
from overfly.audit.lines import Lines
from overfly.audit.outages import NO_CONTACT, Outage
from overfly.audit.record import Contact
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.audit.verdict import Rule


class Arrival(NamedTuple):
    """A piece that has come from another node, with the span in which that node held it."""

    event: Stored
    since_s: float
    until_s: float


def arrivals_in(audit: Audit, traces: Traces) -> Iterator[Arrival]:
    """Yield one job's arrivals, and flag those from a node that had not held the piece."""
    skew_s = audit.tolerance.skew_s
    for trace in traces.values():
        for event in trace.events:
            if type(event) is not Stored or event.source is None:
                continue
            since_s, until_s = math.inf, math.inf
            for part in trace.parts_of(event):
                held = [h for h in part.holdings if h.node == event.source and h.from_s <= event.t + skew_s]
                if not held:
                    _flag(audit, Rule.CROSSING, event, "which had not held it")
                    break
                since_s, until_s = min(since_s, held[0].from_s), min(until_s, held[-1].until_s)
            else:
                yield Arrival(event, since_s, until_s)


def check_kept(audit: Audit, log: JobLog, traces: Traces) -> None:
    """Flag each `kept` of a piece that had no way to its node. A kill may have come before its `stored`."""
    for event in log.all(Kept):
        made = log.made.get(event.output)
        if not made or (made.node == event.node and made.t <= event.t + audit.tolerance.store_s):
            continue
        if not all(_may_have_come(audit, event, part) for part in traces[event.output].parts_of(event)):
            audit.flag(Rule.CROSSING, f"{piece_named(event)} is `kept`, but cannot have got there")


def _may_have_come(audit: Audit, event: Kept, part: Part) -> bool:
    """Return whether the node of `event` had held `part` before, or had been in reach of a node that had."""
    node, by_s = event.node, event.t + SKEW_S
    earlier = [h for h in part.holdings if h.from_s < (event.t if h.node == node else by_s)]
    since_s = {holding.node: holding.from_s for holding in reversed(earlier)}
    if node in since_s or (node in audit.stations and any(holder in audit.stations for holder in since_s)):
        return True
    return any(
        c.start_s <= by_s and since_s.get(c.b if c.a == node else c.a, math.inf) <= c.end_s + SKEW_S
        for c in audit.contacts_of[node]
    )


class LinkGroups:
    """Divides the pairs of nodes into groups whose crossings can be checked apart.

    A station's line serves all other stations, and a `miss` may have struck any contact of its node. So all such pairs
    are in the first group.
    """

    def __init__(self, audit: Audit, count: int) -> None:
        self.count, self._index, self._stations = count, audit.fleet.index, audit.stations
        self._missing = {outage.nodes[0] for outage in audit.outages.all if outage.kind == "miss"}

    def of(self, a: str, b: str) -> int:
        if (a in self._stations and b in self._stations) or a in self._missing or b in self._missing:
            return 0
        return (self._index[a] + self._index[b]) % self.count


def _flag(audit: Audit, rule: Rule, event: Stored, wrong: str) -> None:
    audit.flag(rule, f"{piece_named(event)} came from {event.source}, {wrong}")


class Crossings:
    """Matches the arrivals of all jobs, between the nodes of one of the `LinkGroups`, to their contacts."""

    def __init__(self, audit: Audit, groups: LinkGroups, group: int) -> None:
        self._audit, self._is_first = audit, group == 0
        self._contacts = [c for c in audit.record.contacts if groups.of(c.a, c.b) == group]
        self._carried_mb: defaultdict[tuple[Contact, str], float] = defaultdict(float)
        self._around_pause: defaultdict[tuple[Contact, str], list[tuple[float, float]]] = defaultdict(list)
        """The pieces that crossed each contact during which the sender was paused.

        Each entry is the time at which the sender got the piece, and the piece's size.
        """
        self._arrived_s: defaultdict[Contact, list[float]] = defaultdict(list)
        """The times at which pieces arrived over each contact, leaving out pieces that may have used another contact.
        """
        self.lines = Lines(audit)
        self.moved_mb = {"crosslinks": 0.0, "passes": 0.0, "ground": 0.0}

    def check(self, all_arrivals: Iterable[Arrival], downloads: Iterable[Relayed]) -> None:
        audit = self._audit
        for part in downloads if self._is_first else ():
            self.lines.add(part, part.start)
        by_ends: defaultdict[tuple[str, str], list[Arrival]] = defaultdict(list)
        for arrival in all_arrivals:
            by_ends[str(arrival.event.source), arrival.event.node].append(arrival)
        between: defaultdict[tuple[str, str], list[Contact]] = defaultdict(list)
        for contact in self._contacts:
            between[contact.a, contact.b].append(contact)
            between[contact.b, contact.a].append(contact)
        for ends, arrivals in by_ends.items():
            on_ground = sum(end in audit.stations for end in ends)
            self.moved_mb[("crosslinks", "passes", "ground")[on_ground]] += sum(
                a[0].size_mb for a in arrivals
            )
            for event, since_s, until_s in sorted(arrivals, key=lambda arrival: arrival[0].t):
                if on_ground == 2:
                    self._check_terrestrial(event, ends, until_s)
                    self.lines.add(event, since_s)
                else:
                    self._fit(event, ends, between[ends], since_s, until_s)
        self.lines.finish()
        for contact in self._contacts:
            self._check_volume(contact)
        for miss in audit.outages.all if self._is_first else ():
            if miss.kind == "miss":
                self._check_miss(miss)

    def _earliest_s(self, event: Stored, allowed_s: float) -> float:
        """Return the earliest time at which the last byte of the piece that `event` logs can have arrived.

        The `stored` event may come up to `allowed_s` after the arrival, or later if the receiver was paused in
        between.
        """
        earliest_s = event.t - allowed_s
        for pause in self._audit.outages.during(event.node, earliest_s - allowed_s, event.t, ("pause",)):
            earliest_s = min(earliest_s, pause.begin_s - self._audit.tolerance.act_s)
        return earliest_s

    def _check_terrestrial(self, event: Stored, ends: tuple[str, str], until_s: float) -> None:
        earliest_s = self._earliest_s(event, self._audit.tolerance.act_s)
        # A piece that waited out a pause must still be durable as soon after that as any other after its last byte.
        woke_s = event.t - self._audit.tolerance.store_s
        if not self._audit.outages.during(event.node, woke_s, event.t, ("pause",)):
            earliest_s = event.t - self._audit.tolerance.act_s
        if until_s < earliest_s:
            _flag(self._audit, Rule.CROSSING, event, f"which had not held it since {until_s:.1f} s")
        for end in ends:
            for cut in self._audit.outages.of(end):
                if cut.kind == "isolate" and cut.lasts(earliest_s, event.t) and cut.blocks(*ends):
                    _flag(self._audit, Rule.OUTAGE, event, f"across {cut}")
                    break

    def _fit(
        self, event: Stored, ends: tuple[str, str], contacts: list[Contact], since_s: float, until_s: float
    ) -> None:
        """Assign a piece to the first contact that can have carried it, or report why none can."""
        sender, store_s = ends[0], self._audit.tolerance.store_s
        earliest_s = self._earliest_s(event, store_s)
        opened = bisect_right(contacts, event.t + SKEW_S, key=lambda contact: contact.start_s)
        # A piece logged just after one contact ends may belong to it, or to the next.
        candidates = [contact for contact in contacts[:opened] if contact.end_s >= earliest_s]
        if not candidates:
            _flag(self._audit, Rule.CROSSING, event, "with no contact between them")
            return
        for end in ends:
            if outage := self._audit.outages.throughout(end, earliest_s, event.t, NO_CONTACT):
                _flag(self._audit, Rule.OUTAGE, event, f"during {outage}")
        for contact in candidates:
            mb_per_s, by_s = self._mbps(contact, sender) / 8, min(event.t, contact.end_s) + SKEW_S
            carried_mb = self._carried_mb[contact, sender] + event.size_mb
            paused = self._audit.outages.during(sender, contact.start_s, contact.end_s, ("pause",))
            pieces = [*self._around_pause[contact, sender], (since_s, event.size_mb)] if paused else []
            if contact.is_hail:
                wrong = Rule.CROSSING, f"in the {contact}, which may carry no job data"
            elif until_s < contact.start_s - SKEW_S:
                wrong = Rule.CROSSING, f"which had not held it since {until_s:.1f} s, before the {contact}"
            elif carried_mb > mb_per_s * (by_s - contact.start_s) + SIZE_MB:
                wrong = (
                    Rule.VOLUME,
                    f"making {carried_mb:.1f} MB by then at {mb_per_s:g} MB/s in the {contact}",
                )
            elif event.size_mb > mb_per_s * (by_s - since_s + store_s) + SIZE_MB:
                wrong = Rule.VOLUME, f"which got it at {since_s:.1f} s: too soon for the {contact}"
            elif paused and (excess_mb := self._excess_mb(contact, sender, pieces, event.t)) > SIZE_MB:
                wrong = (
                    Rule.VOLUME,
                    f"making {excess_mb:.1f} MB too much for the {contact}, given {paused[0]}",
                )
            else:
                self._carried_mb[contact, sender] = carried_mb
                if paused:
                    self._around_pause[contact, sender] = pieces
                if len(candidates) == 1:
                    self._arrived_s[contact].append(event.t)
                return
        _flag(self._audit, wrong[0], event, wrong[1])

    def _excess_mb(
        self, contact: Contact, sender: str, pieces: list[tuple[float, float]], by_s: float
    ) -> float:
        """Return by how many MB `pieces` exceed what `sender` could have sent over `contact` by `by_s`.

        Each piece is given as the time at which the sender got it, and its size. A piece cannot be sent before the
        sender has it. So, for every moment, the pieces that the sender got after that moment must fit in the airtime
        after it. Otherwise idle time at the start of the contact would hide a pause.
        """
        excess_mb, sent_mb, by_s = -math.inf, 0.0, min(by_s, contact.end_s)
        for since_s, size_mb in sorted(pieces, reverse=True):
            sent_mb += size_mb
            from_s = max(contact.start_s, since_s - self._audit.tolerance.store_s)
            excess_mb = max(excess_mb, sent_mb - self._room_mb(contact, sender, from_s, by_s))
        return excess_mb

    def _room_mb(self, contact: Contact, sender: str, from_s: float, until_s: float) -> float:
        """Return the most MB that `sender` can send over `contact` between two times, allowing for clock skew."""
        paused_s = self._audit.outages.seconds(sender, from_s, until_s, ("pause",))
        return self._mbps(contact, sender) / 8 * (until_s - from_s - paused_s + SKEW_S)

    def _check_volume(self, contact: Contact) -> None:
        """Check that the job data and control traffic of `contact` together fit in its capacity.

        The record gives `control_mb` without a direction, so both directions' capacities are added up.
        """
        ends = (contact.a, contact.b)
        data_mb = self._carried_mb.get((contact, contact.a), 0.0) + self._carried_mb.get(
            (contact, contact.b), 0.0
        )
        if data_mb + contact.control_mb <= 2 * SIZE_MB:
            return
        room_mb = sum(self._room_mb(contact, end, contact.start_s, contact.end_s) for end in ends)
        if data_mb + contact.control_mb > room_mb + 2 * SIZE_MB:
            self._audit.flag(
                Rule.VOLUME,
                f"{contact} carried {data_mb:.1f} MB of job data and {contact.control_mb:.1f} MB besides, "
                f"but has room for {room_mb:.1f}",
            )

    def _check_miss(self, miss: Outage) -> None:
        """Check that a `miss` fault stopped one of the node's contacts. The record does not say which one it was."""
        tolerance = self._audit.tolerance
        struck_s = min(miss.end_s, self._audit.record.end_s) - tolerance.act_s
        contacts = self._audit.contacts_of[miss.nodes[0]]
        for contact in contacts:
            arrived_s = self._arrived_s.get(contact)
            if arrived_s and contact.start_s > miss.begin_s + SKEW_S and min(arrived_s) < struck_s:
                self._audit.flag(Rule.OUTAGE, f"{contact} carried job data in spite of {miss}")
        struck = [c for c in contacts if c.start_s <= miss.end_s + SKEW_S and c.end_s >= struck_s]
        lasts_s = [max(self._arrived_s.get(contact, [-math.inf])) for contact in struck]
        if lasts_s and min(lasts_s) > miss.end_s + tolerance.store_s:
            self._audit.flag(Rule.OUTAGE, f"every contact went on carrying job data after {miss}")

    def _mbps(self, contact: Contact, sender: str) -> float:
        mbps = self._audit.fleet.ground_link.up_mbps if sender in self._audit.stations else contact.mbps
        return mbps * self._audit.record.variation.rate_factor(contact.a, contact.b, contact.start_s)
