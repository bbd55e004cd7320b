"""Checks that the injected faults match the run's fault file, and that they really stopped the nodes they name."""

from collections.abc import Iterable
from itertools import chain

from overfly.audit.context import Audit
from overfly.audit.events import Logged
from overfly.audit.outages import KILLS, ONE_SHOT, STOPS, Outage
from overfly.audit.verdict import Rule


def check_injection(audit: Audit) -> None:
    record = audit.record
    check_inactive_nodes(audit, record.starts)
    # An overrun describes the host, so it may be logged even while the node is down or paused.
    check_inactive_nodes(audit, (failure for failure in record.failures if failure.kind != "overrun"))
    if record.scheduled_faults is not None:
        _check_schedule(audit)
    for outage in audit.outages.all:
        node = outage.nodes[0]
        if outage.kind not in KILLS:
            continue
        by_s = min(audit.outages.next_start_s(node, outage.begin_s), record.end_s)
        if not _overdue(audit, outage.end_s, by_s):
            continue
        by_s = outage.end_s + _allowed_s(audit, outage.end_s, by_s)
        struck_again = any(o is not outage for o in audit.outages.during(node, outage.end_s, by_s, STOPS))
        if not struck_again:
            audit.flag(Rule.FAULTS, f"{node} logged no `started` in time after {outage}")


def check_inactive_nodes(audit: Audit, events: Iterable[Logged]) -> None:
    """Check that no node logs an event while it is down or paused."""
    for event in events:
        if outage := audit.outages.throughout(event.node, event.t, event.t, STOPS):
            kind = type(event).__name__.lower()
            audit.flag(Rule.OUTAGE, f"{event.node} logs `{kind}` at {event.t:.1f} s, during {outage}")


def _check_schedule(audit: Audit) -> None:
    end_s = audit.record.end_s
    injected: dict[tuple[str, frozenset[str], float], list[Outage]] = {}
    for o in audit.outages.all:  # Partitions that begin together are taken in the order of the file.
        injected.setdefault((o.kind, frozenset(o.nodes), o.at_s), []).append(o)
    for fault in audit.record.scheduled_faults or ():
        nodes = fault.nodes or (fault.node or "",)
        if not (alike := injected.get((fault.kind, frozenset(nodes), fault.at))):
            if _overdue(audit, fault.at, end_s):
                audit.flag(
                    Rule.FAULTS, f"the {fault.kind} of {', '.join(nodes)} at {fault.at:g} s never began"
                )
            continue
        outage, act_s = alike.pop(0), audit.tolerance.act_s
        if outage.begin_s < fault.at - act_s or _overdue(audit, fault.at, outage.begin_s):
            audit.flag(Rule.FAULTS, f"{outage} was to begin at {fault.at:g} s")
        elif fault.kind not in ONE_SHOT:
            lasts_s = float("inf") if fault.for_s is None else fault.for_s
            lifted_early = outage.end_s < fault.at + lasts_s - act_s
            if lifted_early or _overdue(audit, outage.begin_s + lasts_s, min(outage.end_s, end_s)):
                audit.flag(Rule.FAULTS, f"{outage} was to last {lasts_s:g} s")
    for outage in chain(*injected.values()):
        audit.flag(Rule.FAULTS, f"{outage} is not in faults.jsonl")


def _overdue(audit: Audit, due_s: float, time_s: float) -> bool:
    return time_s > due_s + _allowed_s(audit, due_s, time_s)


def _allowed_s(audit: Audit, due_s: float, time_s: float) -> float:
    """Return how late the injector may act. It gets more time only if a host fell behind just as it was due."""
    act_s = audit.tolerance.act_s
    if audit.next_overrun_s(due_s) > due_s + 2 * act_s:
        return act_s
    return audit.allowed_delay_s(due_s, max(time_s, due_s + act_s))
