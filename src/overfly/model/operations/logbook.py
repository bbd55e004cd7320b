"""What the control sites have noted while they led: refusals, the use of resources, and outages."""

from collections.abc import Iterable, Sequence

from msgspec import Struct

from overfly.model.operations.use import Use, binding, mean_use

KEPT_S = 31 * 86_400


class Refusals(Struct, frozen=True):
    """The refusals that had one cause."""

    cause: str
    count: int
    last_s: float
    reason: str
    """What the last of them told its client."""


class SeenOutage(Struct, frozen=True):
    """What a leader made of one node's outage at `noted_s`. The other fields are its incident's."""

    id: str
    node: str
    state: str
    since_s: float
    until_s: float | None
    noted_s: float


class Extract(Struct, frozen=True):
    """What logbooks have of a span of time."""

    since_s: float
    until_s: float
    refusals: tuple[Refusals, ...] = ()
    """The commonest cause comes first. They are counted by whole hours, so also in the hour before `since_s`."""
    use: dict[str, Use] = {}
    """By kind of resource. It is empty if there are no `samples`."""
    samples: int = 0
    binds: str | None = None
    """The kind that has bound for longest, if that was for a tenth of the time or more."""
    outages: tuple[SeenOutage, ...] = ()
    unread_sites: tuple[str, ...] = ()
    """The control sites that did not answer. What happened while they led is missing."""


def by_cause(refusals: Iterable[Refusals]) -> tuple[Refusals, ...]:
    summed: dict[str, Refusals] = {}
    for some in sorted(refusals, key=lambda some: some.last_s):
        before = summed[some.cause].count if some.cause in summed else 0
        summed[some.cause] = Refusals(some.cause, before + some.count, some.last_s, some.reason)
    return tuple(sorted(summed.values(), key=lambda some: (-some.count, some.cause)))


def joined(
    since_s: float, until_s: float, extracts: Sequence[Extract], unread_sites: Sequence[str]
) -> Extract:
    """Join the extracts of several sites. Only one leads at a time, so they add up."""
    use = mean_use([(one.use, one.samples) for one in extracts if one.samples])
    return Extract(
        since_s,
        until_s,
        by_cause(some for one in extracts for some in one.refusals),
        use,
        sum(one.samples for one in extracts),
        binding(use),
        tuple(outage for one in extracts for outage in one.outages),
        tuple(unread_sites),
    )
