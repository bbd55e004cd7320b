"""Cancels idle crosslinks of satellites that are short of energy, since a terminal draws power whatever it carries.

A crosslink is cancelled some minutes before it begins, if all of these hold:

- no plan has reserved it, for data or for a command;
- it falls in a discharge that, with the work that is booked, takes one end's battery nearly to its limit;
- each end keeps another contact meanwhile, and can be told in good time.

No plan counts on the energy beforehand. A satellite credits it once the crosslink's time is over, and reports its
charge. So if word is lost, only the saving is: the end that has none finds no peer, and its report of that is ignored.

The list is in the records before anyone is told, so that the next leader also keeps its plans off these crosslinks.
"""

import math
from collections.abc import Iterator

import numpy as np

from overfly.contacts.routes import Reach
from overfly.contacts.table import senders
from overfly.ground.records.schema import CANCELLED
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.stream.changes import LinksCancelled
from overfly.ground.uplink import Uplinks
from overfly.model import codec
from overfly.model.fleets.contact import StandingLink
from overfly.model.messaging.messages import (
    CancelLinks,
)
from overfly.model.ports import Reads, SiteHost, sleep
from overfly.resources.kinds import COMMAND_QUEUE, TRANSMITTER
from overfly.resources.timelines import FULL, NEVER, first_gap, has_room


class LinkCanceller:
    """Chooses the crosslinks to cancel, for one term."""

    def __init__(
        self, host: SiteHost, state: FleetKeeper, writer: FencedWriter, committer: Committer, uplinks: Uplinks
    ) -> None:
        self._host, self._state, self._writer = host, state, writer
        self._committer, self._uplinks, self._policy = committer, uplinks, state.fleet.policy.energy

    async def recover(self, records: Reads) -> None:
        if self._state.fleet.power and (entry := await records.get(CANCELLED)):
            links, nodes = codec.decode(entry.value, list[StandingLink]), self._state.fleet.index
            known = tuple(link for link in links if link.a in nodes and link.b in nodes)
            self._state.publish(LinksCancelled(known, self._host.now()))

    async def watch(self) -> None:
        """Review the crosslinks as their time draws near, for as long as this site leads."""
        state, policy, reviewed_s = self._state, self._policy, 0.0
        while state.fleet.power and policy.spare_share and state.term.is_open:
            now_s = self._host.now()
            from_s, reviewed_s = max(reviewed_s, now_s + policy.notice_s), now_s + policy.ahead_s
            reach = self._uplinks.router.reach(reviewed_s)
            chosen: list[StandingLink] = []
            for link in self._worth_cancelling(reach, from_s, reviewed_s):
                state.publish(LinksCancelled((link,), now_s))
                chosen.append(link)
            if chosen:
                await self._writer.write({CANCELLED: codec.encode(state.cancelled.links)})
                self._tell(chosen)
            await sleep(self._host, policy.review_gap_s)

    def _tell(self, links: list[StandingLink]) -> None:
        """Tell both ends of each link, or neither. The way to one may have closed since the link was chosen."""
        ends = dict.fromkeys(end for link in links for end in (link.a, link.b))
        ways = {end: self._uplinks.router.route(end) for end in ends}
        told_s = {end: way.route[-1].end_s if way else math.inf for end, way in ways.items()}
        in_time = [k for k in links if max(told_s[k.a], told_s[k.b]) + self._policy.notice_s <= k.start_s]
        for end, way in ways.items():
            if own := tuple(k for k in in_time if end in (k.a, k.b)):
                self._uplinks.send(end, CancelLinks(own), way)

    def _worth_cancelling(self, reach: Reach, from_s: float, until_s: float) -> Iterator[StandingLink]:
        """Yield the crosslinks to cancel among those that begin in the span, the slowest first."""
        fleet, flight = self._state.fleet, self._committer.flight
        table = self._state.contacts.table(from_s, until_s)
        count = table.first[len(fleet.satellites)]
        sender, (peer, start_s, end_s, mbps, lane) = senders(table)[:count], (c[:count] for c in table[1:6])
        rows = np.flatnonzero((peer < len(fleet.satellites)) & (from_s <= start_s) & (start_s < until_s))
        rows = rows[reach.arrival_s[sender[rows]] + self._policy.notice_s <= start_s[rows]]
        lanes = {(sender[row], peer[row], start_s[row]): lane[row] for row in rows}
        flight.catch_up()
        for row in rows[np.argsort(mbps[rows], kind="stable")]:
            a, b, span = int(sender[row]), int(peer[row]), (int(start_s[row]), math.ceil(end_s[row]))
            link = StandingLink(fleet.names[a], fleet.names[b], float(start_s[row]), float(end_s[row]))
            if (
                a < b
                and (other_lane := lanes.get((b, a, start_s[row]))) is not None
                and (self._is_short(a, *span) or self._is_short(b, *span))
                and self._can_spare(a, lane[row], link)
                and self._can_spare(b, other_lane, link)
            ):
                yield link

    def _is_short(self, satellite: int, start_s: int, end_s: int) -> bool:
        batteries = self._committer.flight.limits.batteries
        assert batteries is not None
        return not batteries.can_bear(satellite, start_s, end_s, 1 - self._policy.spare_share)

    def _can_spare(self, satellite: int, lane: int, link: StandingLink) -> bool:
        """Return whether one end has nothing to send over `link`, and is in touch with another node meanwhile."""
        state, ledger, name = self._state, self._committer.ledger, self._state.fleet.names[satellite]
        start_s, end_s = int(link.start_s), math.ceil(link.end_s)
        terminal, queue = ledger.resources.first[[TRANSMITTER, COMMAND_QUEUE], satellite] + (lane, 0)
        if first_gap(ledger.timelines.busy, terminal, start_s, end_s - start_s, end_s) == NEVER:
            return False
        if self._committer.may_take_back((terminal, queue), start_s, end_s):
            return False
        gone = {({k.a, k.b} - {name}).pop() for k in (link, *state.cancelled.links) if _has(k, name, link)}
        others = [c for c in state.contacts.of(name, link.start_s, link.end_s) if c.peer not in gone]
        return bool(others) and has_room(
            ledger.timelines.level, ledger.window.first, queue, start_s, end_s, FULL
        )


def _has(link: StandingLink, end: str, during: StandingLink) -> bool:
    return end in (link.a, link.b) and link.start_s < during.end_s and during.start_s < link.end_s
