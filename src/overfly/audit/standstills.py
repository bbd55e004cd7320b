"""Works out for how long an injected lag kept the stations from making a copy, as a pause would have.

A station *stood still* only where two witnesses agree: a `disturbance` says that it was made to lag, and its own
`overrun` says that no timer of its fired. So a station that is merely slow, or falls behind by itself, has no excuse.
One that is killed before its loop runs again logs no `overrun`, so the `disturbance` must say that it stopped the loop.

A site that a fault has stopped is as much missing from the majority as one that stands still.
"""

from collections.abc import Iterator
from itertools import pairwise

from overfly.audit.context import Audit
from overfly.audit.outages import KILLS, STOPS

Span = tuple[float, float]


def standstill_s(audit: Audit, holder: str, start_s: float, end_s: float, excused: list[Span]) -> float:
    """Return for how long, outside the spans that are `excused` anyway, `holder` or most control sites stood still."""
    sites = audit.fleet.sites
    spans = {node: list(_standstills(audit, node)) for node in (holder, *sites)}
    for site in sites:
        spans[site] += ((o.begin_s, o.end_s) for o in audit.outages.during(site, start_s, end_s, STOPS))
    edges = {t for own in (excused, *spans.values()) for span in own for t in span if start_s < t < end_s}
    total_s = 0.0
    for from_s, to_s in pairwise(sorted({start_s, end_s, *edges})):
        standing = {node for node, own in spans.items() if _covers(own, from_s)}
        is_held_up = holder in standing or 2 * len(standing) >= len(sites)
        total_s += to_s - from_s if is_held_up and not _covers(excused, from_s) else 0
    return total_s


def _covers(spans: list[Span], time_s: float) -> bool:
    return any(from_s <= time_s < to_s for from_s, to_s in spans)


def _standstills(audit: Audit, node: str) -> Iterator[Span]:
    for lag in (it for it in audit.record.disturbances if it.kind == "lag" and node in it.nodes):
        for overrun in audit.overruns_of[node]:
            if overrun.work == "timer" and overrun.lag_s > audit.tolerance.act_s:
                yield max(lag.t, overrun.t - overrun.lag_s), min(lag.t + lag.for_s, overrun.t)
        if lag.stops_loop and (kills := audit.outages.during(node, lag.t, lag.t + lag.for_s, KILLS)):
            yield lag.t, min(kill.begin_s for kill in kills)
