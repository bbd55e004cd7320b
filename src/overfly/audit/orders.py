"""A satellite hears of a job only through contacts, and only after its plan is committed.

Word is given every advantage: it crosses an open contact in no time, and waits anywhere for free.
"""

import math
from collections import defaultdict
from collections.abc import Sequence

from overfly.audit.case import Case
from overfly.audit.events import Booked, Ordered
from overfly.audit.job_log import JobLog
from overfly.audit.outages import KILLS, SILENCES
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule

_OPEN, _ASK, _CLOSE = range(3)


def check_orders(case: Case, logs: Sequence[JobLog]) -> None:
    orders: list[tuple[Ordered, float]] = []
    for log in logs:
        first = {order.node: order for order in reversed(log.all(Ordered))}
        for order in first.values():
            issued_s = _issued_s(case, log, order)
            if issued_s is None:
                case.flag(Rule.ORDER, f"{_named(order)}, before any `booked`")
            else:
                orders.append((order, issued_s))
    news_s = _latest_news_s(case, [order for order, _ in orders])
    for (order, issued_s), latest_s in zip(orders, news_s, strict=True):
        if latest_s < issued_s - SKEW_S:
            case.flag(
                Rule.ORDER,
                f"{_named(order)} and booked at {issued_s:.1f} s, but no chain of contacts brings it word "
                f"that left the ground after {latest_s:.1f} s",
            )


def _named(order: Ordered) -> str:
    return f"job {order.job}: ordered on {order.node} at {order.t:.1f} s"


def _issued_s(case: Case, log: JobLog, order: Ordered) -> float | None:
    """The earliest that this order can have left the ground."""
    if any(
        case.outages.during(site, log.submitted_s, order.t, KILLS | {"pause"}) for site in case.fleet.sites
    ):
        return log.submitted_s  # A site can be struck between committing a plan and logging it.
    earlier = [booked for booked in log.all(Booked) if booked.t <= order.t + SKEW_S]
    naming = [booked for booked in earlier if order.node in booked.nodes]
    return (naming or earlier)[0].t if earlier else None


def _latest_news_s(case: Case, orders: Sequence[Ordered]) -> list[float]:
    """For each order, the latest that word can have left the ground and be at its satellite by then.

    One sweep answers them all. Satellites that are linked know the same, and groups only grow until a
    contact closes, so it is enough to share news within a group just before that, or when asked.
    """
    contacts = case.record.contacts
    moments = [(order.t, _ASK, i) for i, order in enumerate(orders)]
    last_s = max(moments)[0] if moments else -math.inf
    for i, c in enumerate(contacts):
        if c.start_s - SKEW_S > last_s:
            break
        if not any(case.outages.throughout(node, c.start_s, c.end_s, SILENCES) for node in (c.a, c.b)):
            moments += [(c.start_s - SKEW_S, _OPEN, i), (c.end_s + SKEW_S, _CLOSE, i)]

    peers: defaultdict[str, list[str]] = defaultdict(list)
    news_s: defaultdict[str, float] = defaultdict(lambda: -math.inf)

    def share(satellite: str, now_s: float) -> float:
        if news_s[satellite] < now_s:
            group, latest_s = [satellite], -math.inf
            seen = {satellite}
            for member in group:
                latest_s = max(latest_s, news_s[member])
                for peer in peers[member]:
                    if peer in case.stations:
                        latest_s = now_s
                    elif peer not in seen:
                        seen.add(peer)
                        group.append(peer)
            news_s.update(dict.fromkeys(group, latest_s))
        return news_s[satellite]

    answers = [0.0] * len(orders)
    for now_s, what, i in sorted(moments):
        if what == _ASK:
            answers[i] = share(orders[i].node, now_s)
            continue
        a, b = contacts[i].a, contacts[i].b
        if what == _OPEN:
            peers[a].append(b)
            peers[b].append(a)
        else:
            share(a, now_s)
            peers[a].remove(b)
            peers[b].remove(a)
    return answers
