"""Makes one incident of the outages that a host's silence explains. The log keeps those of the single nodes."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from typing import Protocol

from overfly.model.operations.incident import HOST_OUTAGE, Incident, State
from overfly.model.operations.status import HostSilence

EARLY_S = 600
"""A node's outage may be dated this long before its host's last word, from the start of a contact that it broke."""
LATE_S = 3600
"""A node that is still not heard this long after its host's return has an outage of its own."""
EVIDENCE_LISTED = 8


class NodeOutage(Protocol):
    about: tuple[str, ...]
    since_s: float
    until_s: float
    state: State
    failures: Counter[str]

    @property
    def jobs(self) -> Collection[str]: ...

    def incident(self) -> Incident: ...


def explains(silence: HostSilence, outage: NodeOutage, now_s: float) -> bool:
    """Return whether the silence explains this outage, which is of one of its host's nodes."""
    until_s = math.inf if silence.until_s is None else silence.until_s
    began_within = outage.since_s <= until_s and (
        silence.since_s - EARLY_S <= outage.since_s or not silence.was_heard
    )
    return (
        began_within and silence.since_s <= outage.until_s and min(outage.until_s, now_s) <= until_s + LATE_S
    )


def is_an_incident(silence: HostSilence, outages: Sequence[NodeOutage]) -> bool:
    """A silence that is over did no harm, unless several of its host's nodes were out."""
    return silence.until_s is None or len({outage.about for outage in outages}) > 1


def host_incident(
    silence: HostSilence, outages: Sequence[NodeOutage], now_s: float, jobs_listed: int
) -> Incident:
    jobs = _jobs_of(outages)
    has_restarted = any(outage.state == "restarted" for outage in outages)
    firsts = sorted(outages, key=lambda outage: outage.since_s)[:EVIDENCE_LISTED]
    return Incident(
        f"{HOST_OUTAGE}/{silence.host}/{silence.since_s:.0f}",
        HOST_OUTAGE,
        silence.nodes,
        "open" if silence.until_s is None else "restarted" if has_restarted else "over",
        round(silence.since_s, 1),
        None if silence.until_s is None else round(min(silence.until_s, now_s), 1),
        dict(sum((outage.failures for outage in outages), Counter[str]())),
        tuple(failure for outage in firsts for failure in outage.incident().evidence[:1]),
        len(jobs),
        tuple(jobs)[:jobs_listed],
        silence.host,
    )


def _jobs_of(outages: Iterable[NodeOutage]) -> dict[str, None]:
    return {job: None for outage in outages for job in outage.jobs}
