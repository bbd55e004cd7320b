"""Checks promise 2: saved data survives the loss of any one satellite.

The check works out what is saved, and so what is still needed, from which nodes really held each byte. A node's own
`saved` event is checked against that, and never trusted.
"""

import math
from bisect import bisect_right
from typing import NamedTuple, cast

from overfly.audit.context import Audit
from overfly.audit.events import Captured, Output, Saved, Stored, Superseded
from overfly.audit.holdings import Holding, Part, Trace, Traces, assumed_holders
from overfly.audit.job_log import JobLog
from overfly.audit.outages import NO_CONTACT
from overfly.audit.record import Contact
from overfly.audit.standstills import standstill_s
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.model.jobs.job import Job

EXPIRY_S = 6 * 3600
"""Nothing in orbit is needed this long after its job's deadline."""
SINGLE_LIMITS = ((3 * 3600, 3), (2 * 3600, 24))
"""How long data may have only one holder, each with the number of chances to copy it that make that time too long.

The promise sets no limit, so the check treats a longer wait as a copy that is never made. A satellite needs one chance
to learn of the loss and one to send the copy, and the third is a margin. One that has many chances must be quicker.

A contact that other jobs have filled counts toward the first limit, since the copy may take their time.
"""
SHORT_LIMIT = (6 * 3600, 3)
"""The same for a holder whose contacts were too short for its pieces, with the number of those contacts."""
ON_GROUND_S = 1800
"""The same for a station, besides the time for ground control to recover, unless the lines are limited."""
_USABLE_SHARE = 0.8
"""The share of a contact that job data can fill. The rest goes to control bundles, and to gaps between booked slots."""


class Gap(NamedTuple):
    """An interval in which a byte range of an output had a single holder, after its second copy was lost."""

    lost: Holding
    survivor: str
    until_s: float
    taker: str | None
    """The node that ended the interval by taking a new copy, if one did."""
    size_mb: float


class Custody:
    def __init__(self, audit: Audit) -> None:
        self._audit = audit
        self.exposures_s: list[float] = []
        self.remakes_s: list[float] = []
        """For each output and lost holder, the time until every byte had two holders again."""
        self.saved_outputs_lost = 0

    def add(self, log: JobLog, job: Job, traces: Traces) -> None:
        saved_s = {output: trace.saved_s() for output, trace in traces.items()}
        needed_s, standing_s = _needed_s(log, job, traces, saved_s), saved_s.copy()
        for event in log.all(Superseded):
            standing_s.pop(event.output, None)
            if event.output in traces and event.t < needed_s[event.output]:
                self._check_superseded(event, traces[event.output], standing_s)
                needed_s[event.output] = event.t
        for saved in log.all(Saved):
            self._check_saved(saved, traces.get(saved.output))
        for capture in log.all(Captured):
            until_s = min(saved_s[capture.output], needed_s[capture.output], self._audit.record.end_s)
            self.exposures_s.append(max(0.0, until_s - capture.t))
        for output, trace in traces.items():
            name = f"job {log.key}: {output}"
            self._check_releases(name, trace, needed_s[output], log.due_s + EXPIRY_S)
            self._check_remade(name, trace, min(needed_s[output], log.due_s + EXPIRY_S))

    def _check_releases(self, name: str, trace: Trace, needed_s: float, expires_s: float) -> None:
        audit = self._audit
        for part in trace.parts:
            for holding in part.holdings:
                node, time_s = holding.node, holding.until_s
                if holding.end != "released" or time_s >= needed_s - audit.tolerance.skew_s:
                    continue
                # A node may date the deadline from a submission that took a moment to reach the ground.
                if time_s >= expires_s - audit.tolerance.act_s and node not in audit.stations:
                    continue
                others = assumed_holders(audit, part, time_s, node) - {node}
                if len(others) >= 2:
                    continue
                what = f"{name}, {part}, needed until {needed_s:.1f} s: {node} released it at {time_s:.1f} s"
                if part.doubled_s() <= time_s + audit.tolerance.skew_s:
                    audit.flag(Rule.TWO_HOLDERS, f"{what}, leaving {''.join(others) or 'no holder'}")
                elif taker := _taken_later(trace, part, holding):
                    audit.flag(Rule.CUSTODY, f"{what}, but {taker.node} stored it only at {taker.t:.1f} s")

    def _check_saved(self, event: Saved, trace: Trace | None) -> None:
        for part in trace.parts if trace else [Part(0, 0, [])]:
            holders = assumed_holders(self._audit, part, event.t, event.node)
            # The node itself may free the output at that very time, if the steps that read it were saved first.
            holders.update(h.node for h in part.holdings if (h.node, h.until_s) == (event.node, event.t))
            if len(holders) < 2 and not _has_moved_on(self._audit, part, event):
                self._audit.flag(
                    Rule.SAVED,
                    f"job {event.job}: {event.node} calls {event.output} saved at {event.t:.1f} s, "
                    f"but {part} is held by {''.join(holders) or 'nobody'} alone",
                )
                return

    def _check_superseded(self, event: Superseded, trace: Trace, saved_s: dict[Output, float]) -> None:
        """`saved_s` has the attempts that have not been superseded so far, and when each was saved."""
        skew_s = self._audit.tolerance.skew_s
        if not all(len(part.holders(event.t - skew_s) & part.holders(event.t)) >= 2 for part in trace.parts):
            return
        rivals_s = [t for output, t in saved_s.items() if output.step == event.step]
        if min(rivals_s, default=math.inf) > event.t + skew_s:
            self._audit.flag(
                Rule.SUPERSEDED,
                f"job {event.job}: {event.output} is saved, and is superseded at {event.t:.1f} s "
                "while no other attempt of that step is",
            )

    def _check_remade(self, name: str, trace: Trace, needed_s: float) -> None:
        longest: dict[tuple[str, float], Gap] = {}
        gone = False
        for part in trace.parts:
            for lost in part.holdings:
                # A holder that counts a destroyed copy may pass a lone piece on, and the next then has it alone.
                if part.doubled_s() <= lost.until_s < needed_s:
                    gone = gone or (lost.end == "destroyed" and not part.holders(lost.until_s))
                    if gap := gap_after(self._audit, part, lost, needed_s):
                        loss = (lost.node, lost.until_s)
                        longest[loss] = max(longest.get(loss, gap), gap, key=lambda gap: gap.until_s)
        self.saved_outputs_lost += gone and trace.saved_s() < needed_s
        for gap in longest.values():
            if gap.taker and gap.lost.end == "destroyed":
                self.remakes_s.append(gap.until_s - gap.lost.until_s)
            if overdue(self._audit, gap):
                self._audit.flag(Rule.SECOND_COPY, f"{name} {gap_named(gap)}")


def gap_after(audit: Audit, part: Part, lost: Holding, needed_s: float) -> Gap | None:
    """Return the interval for which `part` had a single holder after the copy `lost` had gone.

    The interval ends at `needed_s` at the latest. Return None unless the loss left exactly one holder.
    """
    left = [h for h in part.holdings if h.from_s <= lost.until_s < h.until_s]
    if len(left) != 1:
        return None
    later = ((h.from_s, h.node) for h in part.holdings if h.from_s > lost.until_s)
    remade_s, taker = next(later, (math.inf, None))
    until_s = min(remade_s, left[0].until_s, needed_s, audit.record.end_s)
    return Gap(lost, left[0].node, until_s, taker if until_s == remade_s else None, part.size_mb)


def overdue(audit: Audit, gap: Gap) -> bool:
    """Return whether `gap`, an interval in which some data had a single holder, lasted longer than is allowed.

    Time does not count while the surviving holder is down, or while the node that lost its copy cannot know that yet.
    For a station, it does not count while ground control is down either. A satellite must then act unasked.
    """
    start_s, end_s, outages = gap.lost.until_s, gap.until_s, audit.outages
    if end_s - start_s <= ON_GROUND_S or end_s > outages.records_lost_s:
        return False
    faults = outages.during(gap.survivor, start_s, end_s, NO_CONTACT | {"isolate"})
    faults += outages.during(gap.lost.node, start_s, end_s, ("rollback", "damage"))
    excused, excused_s = [(fault.begin_s, fault.end_s) for fault in faults], 0.0
    if gap.survivor in audit.stations:
        excused += outages.without_control
        excused_s = standstill_s(audit, gap.survivor, start_s, end_s, excused)
    excused_s += sum(max(0, min(end_s, to_s) - max(start_s, from_s)) for from_s, to_s in excused)
    single_s = end_s - start_s - excused_s
    if gap.survivor in audit.stations:
        limit_s = math.inf if audit.fleet.ground else ON_GROUND_S + audit.tolerance.recovery_s
        return single_s - _other_repairs_s(audit, gap) > min(limit_s, min(SINGLE_LIMITS)[0])

    def exceeds(limit: tuple[float, int], contacts: list[Contact]) -> bool:
        return single_s > limit[0] and len(contacts) >= limit[1]

    working = _working_contacts(audit, gap)
    long_enough = [contact for contact in working if gap.size_mb <= _usable_mb(audit, contact)]
    few, many = SINGLE_LIMITS
    return (
        exceeds(SHORT_LIMIT, working)
        or exceeds(few, long_enough)
        or (single_s > many[0] and exceeds(many, _with_room(audit, gap, long_enough)))
    )


def _other_repairs_s(audit: Audit, gap: Gap) -> float:
    """Return for how much of `gap` copies of delivered products filled a line that the second copy needed.

    Those are the lines out of the surviving station, and into the one that lost its copy or that took the new one. A
    site that has lost its disk may need many hours of its line to get all its products back. The data of jobs that
    are under way is no excuse, since repair comes first.
    """
    if (ground := audit.fleet.ground) is None:
        return 0.0
    crossed = audit.products_copied
    first, last = (
        bisect_right(crossed, t, key=lambda event: event.t) for t in (gap.lost.until_s, gap.until_s)
    )
    pieces = crossed[first:last]
    out_mb = sum(piece.size_mb for piece in pieces if piece.source == gap.survivor)
    in_mb = (sum(p.size_mb for p in pieces if p.node == node) for node in (gap.lost.node, gap.taker))
    return max(out_mb, *in_mb) * 8 / ground.backhaul_mbps / _USABLE_SHARE


def _working_contacts(audit: Audit, gap: Gap) -> list[Contact]:
    """Return the surviving holder's contacts during `gap` at which both ends worked."""
    return [
        c
        for c in audit.contacts_of[gap.survivor]
        if gap.lost.until_s < c.start_s < gap.until_s
        if not any(audit.outages.during(end, c.start_s, c.end_s, NO_CONTACT) for end in (c.a, c.b))
    ]


def _with_room(audit: Audit, gap: Gap, contacts: list[Contact]) -> list[Contact]:
    """Return those of the surviving holder's `contacts` in which what it sent left room for the copy.

    Promise 5 forbids taking room from other jobs.
    """
    events = (event for events in audit.record.job_events.naming(gap.survivor) for event in events)
    sent = [event for event in events if type(event) is Stored and event.source == gap.survivor]
    chances = []
    for contact in contacts:
        ends, from_s, until_s = (contact.a, contact.b), contact.start_s, contact.end_s
        sent_mb = sum(e.size_mb for e in sent if e.node in ends and from_s <= e.t <= until_s + SKEW_S)
        if sent_mb + gap.size_mb <= _usable_mb(audit, contact):
            chances.append(contact)
    return chances


def _usable_mb(audit: Audit, contact: Contact) -> float:
    mbps = contact.mbps * audit.record.variation.rate_factor(contact.a, contact.b, contact.start_s)
    return mbps / 8 * (contact.end_s - contact.start_s) * _USABLE_SHARE


def gap_named(gap: Gap) -> str:
    return (
        f"lost its copy on {gap.lost.node} at {gap.lost.until_s:.1f} s, "
        f"and had only {gap.survivor} until {gap.until_s:.1f} s"
    )


def _has_moved_on(audit: Audit, part: Part, event: Saved) -> bool:
    """Return whether a second holder had taken `part` and released it by the time of `event`.

    The node that logged the event cannot know where the part went from there. The release is checked in its own turn.
    """
    return part.doubled_s() <= event.t + audit.tolerance.skew_s and any(
        h.end == "released" and h.node != event.node and h.until_s <= event.t for h in part.holdings
    )


def _needed_s(log: JobLog, job: Job, traces: Traces, saved_s: dict[Output, float]) -> dict[Output, float]:
    """Return the time until which each attempt is needed, unless it is superseded.

    A saved output that was gone before an attempt was made does not make that attempt unneeded.
    """
    saved_s = saved_s.copy()
    for event in log.all(Saved):
        # The node may count a copy that it does not know to be destroyed. A false event is flagged elsewhere.
        saved_s[event.output] = min(saved_s.get(event.output, math.inf), event.t)
    needed_s, unless_gone_s = {}, _steps_needed_s(log, job, saved_s)
    for output, trace in traces.items():
        made_s = min((event.t for event in trace.events), default=-math.inf)
        left_s = {
            other: time_s
            for other, time_s in saved_s.items()
            if time_s > made_s or (other in traces and all(p.holders(made_s) for p in traces[other].parts))
        }
        steps_s = unless_gone_s if len(left_s) == len(saved_s) else _steps_needed_s(log, job, left_s)
        needed_s[output] = steps_s[output.step]
    return needed_s


def _steps_needed_s(log: JobLog, job: Job, saved_s: dict[Output, float]) -> dict[str, float]:
    """Return the time until which each step's output is needed, given the outputs that count as saved."""
    step_saved_s = dict.fromkeys(job.step, math.inf)
    for output, time_s in saved_s.items():
        step_saved_s[output.step] = min(step_saved_s[output.step], time_s)
    needed_s: dict[str, float] = {}
    for step in reversed(job.steps):
        readers_s = [min(step_saved_s[reader], needed_s[reader]) for reader in job.readers[step.id]]
        needed_s[step.id] = max(readers_s, default=log.ended_s)
    return needed_s


def _taken_later(trace: Trace, part: Part, holding: Holding) -> Stored | None:
    """Return a `stored` event that shows a receiver storing `part` only after its sender had released it, or None.

    `holding` is the sender's copy. If the sender has the part again later, as when a restart undoes a deletion, what it
    sends from then on comes from that copy, which is checked in its own turn.
    """
    again = (
        other.from_s
        for other in part.holdings
        if other.node == holding.node and other.from_s > holding.until_s
    )
    again_s = min(again, default=math.inf)
    for event in trace.events:
        passed_on = (
            type(event) is Stored and event.source == holding.node and holding.until_s < event.t <= again_s
        )
        if passed_on and part in trace.parts_of(event) and holding.node not in part.holders(event.t):
            return cast(Stored, event)
    return None
