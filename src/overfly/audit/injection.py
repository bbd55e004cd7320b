"""The faults were the ones asked for, and were real: a node that is down or frozen does nothing."""

from collections.abc import Iterable
from itertools import chain

from overfly.audit.case import Case
from overfly.audit.events import Logged
from overfly.audit.outages import KILLS, STOPS, STRIKES, Outage
from overfly.audit.verdict import Rule


def check_injection(case: Case) -> None:
    record = case.record
    check_stillness(case, record.starts)
    # An overrun is the host's to report, whatever state the node is in.
    check_stillness(case, (failure for failure in record.failures if failure.kind != "overrun"))
    if record.scheduled_faults is not None:
        _check_schedule(case)
    for outage in case.outages.all:
        node = outage.nodes[0]
        if outage.kind not in KILLS or not _overdue(case, outage.end_s, record.end_s):
            continue
        by_s = outage.end_s + case.tolerance.act_s
        struck_again = any(o is not outage for o in case.outages.during(node, outage.end_s, by_s, STOPS))
        if case.outages.life(node, by_s) == case.outages.life(node, outage.begin_s) and not struck_again:
            case.flag(Rule.FAULTS, f"{node} logged no `started` in time after {outage}")


def check_stillness(case: Case, events: Iterable[Logged]) -> None:
    for event in events:
        if outage := case.outages.throughout(event.node, event.t, event.t, STOPS):
            kind = type(event).__name__.lower()
            case.flag(Rule.OUTAGE, f"{event.node} logs `{kind}` at {event.t:.1f} s, during {outage}")


def _check_schedule(case: Case) -> None:
    end_s = case.record.end_s
    injected: dict[tuple[str, frozenset[str], float], list[Outage]] = {}
    for o in case.outages.all:  # Partitions that begin together are taken in the order of the file.
        injected.setdefault((o.kind, frozenset(o.nodes), o.at_s), []).append(o)
    for fault in case.record.scheduled_faults or ():
        nodes = fault.nodes or (fault.node or "",)
        if not (alike := injected.get((fault.kind, frozenset(nodes), fault.at))):
            if _overdue(case, fault.at, end_s):
                case.flag(
                    Rule.FAULTS, f"the {fault.kind} of {', '.join(nodes)} at {fault.at:g} s never began"
                )
            continue
        outage, act_s = alike.pop(0), case.tolerance.act_s
        if outage.begin_s < fault.at - act_s or _overdue(case, fault.at, outage.begin_s):
            case.flag(Rule.FAULTS, f"{outage} was to begin at {fault.at:g} s")
        elif fault.kind not in STRIKES:
            lasts_s = float("inf") if fault.for_s is None else fault.for_s
            lifted_early = outage.end_s < fault.at + lasts_s - act_s
            if lifted_early or _overdue(case, outage.begin_s + lasts_s, min(outage.end_s, end_s)):
                case.flag(Rule.FAULTS, f"{outage} was to last {lasts_s:g} s")
    for outage in chain(*injected.values()):
        case.flag(Rule.FAULTS, f"{outage} is not in faults.jsonl")


def _overdue(case: Case, due_s: float, time_s: float) -> bool:
    """Whether something due then should have happened by `time_s`, on a host that was keeping up."""
    act_s = case.tolerance.act_s
    return time_s > due_s + act_s and not any(
        due_s <= t <= min(time_s, due_s + act_s) + act_s for t in case.overruns_s
    )
