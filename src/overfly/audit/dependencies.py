"""Works out when one job depended on each node, which is when a fault there could have set it back."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from overfly.audit.context import Audit
from overfly.audit.elections import cut_off_unlisted, led_again_s
from overfly.audit.events import Booked, Ordered, Replanned, Stored
from overfly.audit.forgotten import forgotten_contacts_s
from overfly.audit.holdings import usable_changes
from overfly.audit.job_log import ANSWERED, JobLog
from overfly.audit.outages import DISTURBANCES, KILLS, NO_CONTACT, STOPS, TROUBLES, Outage
from overfly.audit.tolerance import SIZE_MB, SKEW_S


class Span(NamedTuple):
    from_s: float
    until_s: float


def relied_on(log: JobLog, by_s: float = math.inf) -> set[str]:
    """Return the nodes in the job's plans, and those that handled its commands or data."""
    nodes = set()
    for event in log.events:
        if event.t > by_s:
            break
        nodes.add(event.node)
        if isinstance(event, Booked):
            nodes.update(event.nodes)
        elif isinstance(event, Stored) and event.source:
            nodes.add(event.source)
    return nodes


class Dependencies:
    """The spans in which one job had a reservation or data at each node, or was waiting for ground control there."""

    def __init__(self, audit: Audit, log: JobLog) -> None:
        self._audit = audit
        self._log = log
        self._booked: defaultdict[str, list[Span]] = defaultdict(list)
        self._held: defaultdict[str, list[Span]] = defaultdict(list)
        self._served: defaultdict[str, list[Span]] = defaultdict(list)
        """The spans in which the job was waiting for each station as a part of ground control."""
        self.left_orbit_s = log.ended_s - audit.tolerance.act_s
        """When the last of the product reached the ground. For a job that failed, it is just before the failure."""
        if log.ending == "delivered" and (landings_s := self._landings_s()):
            self.left_orbit_s = max(landings_s)
        self._follow_reservations()
        self._follow_data()
        self._follow_control()

    def hit(self, node: str, outage: Outage, by_s: float) -> bool:
        """Return whether `outage` overlapped, before `by_s`, a time in which the job depended on `node`."""
        by_s += self._audit.tolerance.act_s
        from_s, until_s = outage.struck_s, outage.end_s
        if not self._audit.record.summary.simulated:
            # On real processes, a fault is logged only once it holds, and a restart takes time.
            from_s -= self._audit.tolerance.store_s
            until_s += self._audit.tolerance.act_s if outage.kind in KILLS else 0
        if from_s > by_s:
            return False
        spans = self._held[node] if outage.kind == "corrupt" else self._booked[node] + self._held[node]
        upsets_ground = outage.kind in DISTURBANCES and self._audit.stations.issuperset(outage.nodes)
        if outage.kind == "isolate" or upsets_ground:
            # A partition harms the stations on both of its sides, and so does a station that is slow to answer.
            kinds = self._booked, self._held, self._served
            spans = [span for kind in kinds for station in self._audit.stations for span in kind[station]]
        if (outage.kind in STOPS or upsets_ground) and self._overlap(
            self._served[node], from_s, min(self._back_s(outage), by_s)
        ):
            return True
        if outage.kind == "isolate" and self._overlap(
            self._served[node], from_s, min(led_again_s(self._audit, outage), by_s)
        ):
            return True
        return self._overlap(spans, from_s, min(until_s, by_s)) or any(
            max(plan.t, start_s) <= by_s
            for plan in self._log.all(Booked)
            for start_s in forgotten_contacts_s(self._audit, plan, node, outage)
        )

    def took_slot(self, node: str, outage: Outage, at_s: float) -> bool:
        """Return whether `outage` held at `at_s`, and lasted into what a failed job's last plan had booked on `node`.

        Such a job has no repair to show that it gave the reservation up. The plan must have been made by `at_s`.
        """
        log, plans = self._log, self._log.all(Booked)
        if log.ending != "failed" or outage.kind not in NO_CONTACT or not plans:
            return False
        made_s = min(plan.t for plan in plans if plan.revision == plans[-1].revision)
        from_s, _ = (plans[-1].spans or {}).get(node, (math.inf, -math.inf))
        return max(made_s, outage.begin_s) <= at_s <= from_s < min(outage.end_s, log.due_s, log.ended_s)

    def was_struck(self, node: str, outage: Outage, by_s: float) -> bool:
        """Return whether `outage` had `hit` the job by `by_s`, or held while a plan was still to use `node`.

        Ground control may hear of a fault only once it is over, and must then give up reservations all the same.
        """
        others = cut_off_unlisted(self._audit, outage, by_s) if outage.kind == "isolate" else ()
        return self.hit(node, outage, by_s) or any(
            self._was_yet_to_use(it, outage, by_s) for it in (node, *others)
        )

    def _was_yet_to_use(self, node: str, outage: Outage, by_s: float) -> bool:
        heard_s = next((t for t in self._audit.found_down_s[node] if t >= outage.begin_s), 0)
        plans = (plan for plan in self._log.all(Booked) if plan.t <= by_s + SKEW_S and node in plan.nodes)
        spans = [Span(plan.t, (plan.spans or {}).get(node, (0, plan.t))[1]) for plan in plans]
        return self._overlap(spans, outage.struck_s, max(outage.end_s, heard_s))

    def may_have_made_late(self, node: str) -> bool:
        """Return False for a satellite if the product was on the ground in good time for its deadline."""
        audit, log = self._audit, self._log
        if node in audit.stations or log.ending != "delivered" or not log.job:
            return True
        # On limited lines, a product that has lost its slots may wait long for others.
        return audit.fleet.ground is not None or self.left_orbit_s + audit.tolerance.act_s > log.due_s

    def touched(self, node: str, from_s: float, until_s: float) -> bool:
        """Return whether the job depended on the node at some time in this span."""
        return self._overlap(self._booked[node] + self._held[node] + self._served[node], from_s, until_s)

    def _landings_s(self) -> list[float]:
        """Return when pieces came down, until the product was on the ground. Any that came later are spare copies."""
        log, stations = self._log, self._audit.stations
        stored = [piece for piece in log.all(Stored) if piece.node in stations and piece.t <= log.ended_s]
        # A piece may come down again, if its sender has restarted. Only its first landing counts.
        firsts = {(piece.step, piece.attempt, piece.offset_mb): piece for piece in reversed(stored)}.values()
        product = log.job.product if log.job else None
        down_s = max((piece.t for piece in firsts if piece.step == product), default=math.inf)
        return [piece.t for piece in firsts if piece.t <= down_s and piece.source not in (None, *stations)]

    def held(self, node: str, at_s: float) -> bool:
        """Return whether the node held some of the job's data at this time."""
        return self._overlap(self._held[node], at_s, at_s)

    def awaited(self, node: str | None, revision: int | None, at_s: float) -> bool:
        """Return whether the job's plan still used the satellite, and that revision's command was on its way there."""
        booked = self._log.all(Booked)
        newer = [plan for plan in booked if plan.t < at_s - SKEW_S and (plan.revision or 0) > (revision or 0)]
        if node in self._audit.stations or (newer and node not in newer[-1].nodes):
            return False
        plans = (plan for plan in booked if max(plan.t, plan.uplink_s or 0) <= at_s + SKEW_S)
        orders = (order for order in self._log.all(Ordered) if order.node == node and order.t < at_s - SKEW_S)
        is_booked = any(plan.revision == revision and node in plan.nodes for plan in plans)
        return is_booked and all((order.revision or 0) < (revision or 0) for order in orders)

    def _back_s(self, outage: Outage) -> float:
        """Return the time by which the station that `outage` struck can be expected to serve again.

        A control site must first catch up from the other sites, so a time in which ground control has no majority
        extends this.
        """
        spells = self._audit.outages.without_control
        ends_s = (end_s for start_s, end_s in spells if start_s <= outage.end_s and outage.begin_s <= end_s)
        return max([outage.end_s, *ends_s]) + self._audit.tolerance.recovery_s

    def _overlap(self, spans: list[Span], from_s: float, until_s: float) -> bool:
        return any(span.from_s - SKEW_S <= until_s and from_s <= span.until_s + SKEW_S for span in spans)

    def _follow_reservations(self) -> None:
        """Collect the spans in which each plan uses each node.

        If the record does not give them, a plan uses all its nodes until it is replaced.
        """
        log = self._log
        plans = log.all(Booked)
        for plan, following in zip(plans, [*plans[1:], None], strict=False):
            replaced_s = following.t if following else log.ended_s
            repairs = (repair for repair in log.all(Replanned) if plan.t <= repair.t <= replaced_s)
            given_up = {node for repair in repairs for node in repair.about}
            if following and following.revision != plan.revision:
                given_up.update(following.about)
            for node in plan.nodes:
                from_s, until_s = (plan.t, replaced_s)
                if plan.spans is not None:
                    from_s, until_s = plan.spans.get(node, (math.inf, -math.inf))
                # Ground control cannot know whether a blamed node will be back in time, so it gives up its
                # reservations there. The job therefore depends on that node from the time of the plan.
                self._booked[node].append(Span(min(from_s, plan.t) if node in given_up else from_s, until_s))

    def _follow_data(self) -> None:
        """Collect the spans in which each node held some of the job's data, and had not set it aside."""
        held_mb: defaultdict[str, float] = defaultdict(float)
        since_s: dict[str, float] = {}
        for event, change_mb in usable_changes(self._log.events):
            node = event.node
            if change_mb >= 0:
                held_mb[node] += change_mb
                since_s.setdefault(node, event.t)
            elif node in since_s:
                held_mb[node] += change_mb
                if held_mb[node] <= SIZE_MB:
                    self._held[node].append(Span(since_s.pop(node), event.t))
        for node, from_s in since_s.items():
            self._held[node].append(Span(from_s, self._log.ended_s))

    def _follow_control(self) -> None:
        """Collect the spans in which the job waited for ground control: for admission, commands or delivery."""
        audit, log, plans = self._audit, self._log, self._log.all(Booked)
        # A job that did not have to wait lost nothing, whichever sites were down.
        waits = [
            Span(call.sent, call.returned)
            for call in log.submits
            if call.sent <= (log.admission.sent if log.admission else log.ended_s)
            if call.code not in ANSWERED or call.returned - call.sent > audit.tolerance.act_s
        ]
        if log.admission and plans:
            # Its shard may have been out, which ground control takes a moment to notice.
            from_s = log.admission.sent - audit.tolerance.act_s / 2
            booked_by_s = log.admission.returned + audit.tolerance.store_s
            if plans[0].t > booked_by_s and self._was_control_troubled(from_s, booked_by_s):
                waits.append(Span(from_s, plans[0].t))
        if log.ended_s - self.left_orbit_s > SKEW_S:
            waits.append(Span(self.left_orbit_s, log.ended_s))
        if log.ending == "failed":
            waits += [Span(*spell) for spell in audit.outages.without_control if spell[1] > log.submitted_s]
        for station in audit.fleet.sites:
            self._served[station] += waits
        for plan, following in zip(plans, [*plans[1:], None], strict=False):
            self._served[plan.node].append(Span(plan.t, plan.t + SKEW_S))
            if due_s := plan.uplink_s:
                for site in self._commanding_sites(plan, due_s, following.t if following else math.inf):
                    self._served[site].append(Span(due_s, due_s + SKEW_S))

    def _was_control_troubled(self, from_s: float, until_s: float) -> bool:
        """Return whether a control site was out, recovering or behind. A wait that began without that is a bug."""
        audit, sites = self._audit, self._audit.fleet.sites
        outages = (outage for _, outage in audit.outages.causes(sites, until_s) if outage.kind in TROUBLES)
        lags = (lag for site in sites for lag in audit.overruns_of[site])
        return any(self._back_s(outage) >= from_s for outage in outages) or any(
            lag.t - lag.lag_s <= until_s and lag.t >= from_s for lag in lags
        )

    def _commanding_sites(self, plan: Booked, due_s: float, replaced_s: float) -> Sequence[str]:
        """Return the sites that a plan needs when its commands, which were held back, are due.

        That is its leader, unless another has taken over by then. The others matter only if the majority is lost.
        """
        audit = self._audit
        if audit.outages.control_is_out(due_s, audit.tolerance.recovery_s):
            return audit.fleet.sites
        return [plan.node] if due_s <= replaced_s else []
