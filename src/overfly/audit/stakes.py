"""What one job had at each node, and when: all that a fault there could have taken from it."""

import math
from collections import defaultdict
from typing import NamedTuple

from overfly.audit.case import Case
from overfly.audit.events import Booked, Kept, Released, Replanned, Stored
from overfly.audit.job_log import ANSWERED, JobLog
from overfly.audit.outages import KILLS, STOPS, STRIKES, Outage
from overfly.audit.tolerance import SIZE_MB, SKEW_S


class Span(NamedTuple):
    from_s: float
    until_s: float


class Stakes:
    def __init__(self, case: Case, log: JobLog) -> None:
        self._case = case
        self._log = log
        self._booked: defaultdict[str, list[Span]] = defaultdict(list)
        self._held: defaultdict[str, list[Span]] = defaultdict(list)
        self._served: defaultdict[str, list[Span]] = defaultdict(list)
        """When the job was waiting for a station as a part of ground control."""
        landings_s = [
            piece.t
            for piece in log.all(Stored)
            if piece.node in case.stations and piece.source not in case.stations and piece.t <= log.ended_s
        ]
        self.left_orbit_s = log.ended_s - case.tolerance.act_s
        """When the last of the product came down. For a job that failed, just before it did."""
        if log.ending == "delivered" and landings_s:
            self.left_orbit_s = landings_s[-1]
        self._follow_reservations()
        self._follow_data()
        self._follow_control()

    def hit(self, node: str, outage: Outage, by_s: float) -> bool:
        """Whether this fault overlapped something that the job had at the node by that time."""
        by_s += self._case.tolerance.act_s
        from_s, until_s = outage.end_s if outage.kind in STRIKES else outage.begin_s, outage.end_s
        if not self._case.record.summary.simulated:
            # On real processes, a fault is logged only once it holds, and a restart takes time.
            from_s -= self._case.tolerance.store_s
            until_s += self._case.tolerance.act_s if outage.kind in KILLS else 0
        spans = self._held[node] if outage.kind == "corrupt" else self._booked[node] + self._held[node]
        if outage.kind == "isolate":
            # A partition harms the stations on both of its sides.
            kinds = self._booked, self._held, self._served
            spans = [span for kind in kinds for station in self._case.stations for span in kind[station]]
        elif outage.kind in STOPS and self._overlap(
            self._served[node], from_s, min(self._back_s(outage), by_s)
        ):
            return True
        return self._overlap(spans, from_s, min(until_s, by_s))

    def touched(self, node: str, from_s: float, until_s: float) -> bool:
        """Whether the job had anything at the node at some time in this span."""
        return self._overlap(self._booked[node] + self._held[node] + self._served[node], from_s, until_s)

    def _back_s(self, outage: Outage) -> float:
        """When a station serves again. A control site must catch up first, which it cannot do without the others."""
        spells = self._case.outages.without_control
        ends_s = (end_s for start_s, end_s in spells if start_s <= outage.end_s and outage.begin_s <= end_s)
        return max([outage.end_s, *ends_s]) + self._case.tolerance.recovery_s

    def _overlap(self, spans: list[Span], from_s: float, until_s: float) -> bool:
        return any(span.from_s - SKEW_S <= until_s and from_s <= span.until_s + SKEW_S for span in spans)

    def _follow_reservations(self) -> None:
        """A record need not say when a plan uses each node. The plan then has them all for as long as it stands."""
        log = self._log
        plans = log.all(Booked)
        for plan, following in zip(plans, [*plans[1:], None], strict=False):
            replaced_s = following.t if following else log.ended_s
            repairs = (repair for repair in log.all(Replanned) if plan.t <= repair.t <= replaced_s)
            given_up = {node for repair in repairs for node in repair.about}
            for node in plan.nodes:
                from_s, until_s = (plan.t, replaced_s)
                if plan.spans is not None:
                    from_s, until_s = plan.spans.get(node, (math.inf, -math.inf))
                # The ground cannot know that a node will be back in time, so it gives up what it has booked there.
                self._booked[node].append(Span(min(from_s, plan.t) if node in given_up else from_s, until_s))

    def _follow_data(self) -> None:
        held_mb: defaultdict[str, float] = defaultdict(float)
        since_s: dict[str, float] = {}
        for event in self._log.events:
            node = event.node
            if isinstance(event, Stored | Kept):
                held_mb[node] += event.size_mb if isinstance(event, Stored) else 0
                since_s.setdefault(node, event.t)
            elif isinstance(event, Released) and node in since_s:
                held_mb[node] -= event.size_mb
                if held_mb[node] <= SIZE_MB:
                    self._held[node].append(Span(since_s.pop(node), event.t))
        for node, from_s in since_s.items():
            self._held[node].append(Span(from_s, self._log.ended_s))

    def _follow_control(self) -> None:
        """A job needs ground control to admit it, to send its orders, and to accept its product."""
        case, log = self._case, self._log
        # A job that did not have to wait lost nothing, whichever sites were down.
        waits = [
            Span(call.sent, call.returned)
            for call in log.submits
            if call.sent <= (log.admission.sent if log.admission else log.ended_s)
            if call.code not in ANSWERED or call.returned - call.sent > case.tolerance.act_s
        ]
        if log.ended_s - self.left_orbit_s > SKEW_S:
            waits.append(Span(self.left_orbit_s, log.ended_s))
        if log.ending == "failed":
            waits += [Span(*spell) for spell in case.outages.without_control if spell[1] > log.submitted_s]
        for station in case.fleet.product_sites:
            self._served[station] += waits
        for plan in log.all(Booked):
            self._served[plan.node].append(Span(plan.t, plan.t + SKEW_S))
