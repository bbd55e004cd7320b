"""Why a job fails. Ground control decides on these types, and `reason` puts them into words for the client."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import assert_never

from overfly.model.jobs.refusals import Refusal
from overfly.model.messaging.messages import StepError


@dataclass(frozen=True)
class StepFailed:
    error: StepError


@dataclass(frozen=True)
class Overdue:
    """The job's grace after its deadline has run out."""

    grace_s: float


@dataclass(frozen=True)
class OutOfReruns:
    reruns: int


@dataclass(frozen=True)
class NoRepair:
    """Every search for a repair has failed, until long after the deadline."""

    refusal: Refusal


@dataclass(frozen=True)
class NoRepairInTime:
    """The fleet is so overcommitted that the job would be `late_s` late, which is more than its grace."""

    refusal: Refusal
    late_s: float


@dataclass(frozen=True)
class TooCloudy:
    """`tile`, and `other_tiles` more, cannot be captured again in time."""

    tile: str
    clearest_percent: float
    captures: int
    allowed_percent: float | None
    other_tiles: int
    may_settle: bool


@dataclass(frozen=True)
class WindowMissed:
    capture: str
    was_taken: bool
    """Whether a satellite is known to have taken it. Word of that can be lost with the capture."""


Failure = StepFailed | WindowMissed | Overdue | OutOfReruns | NoRepair | NoRepairInTime | TooCloudy


@dataclass(frozen=True)
class Oversize:
    step: str
    size_mb: float
    figure_mb: float


@dataclass(frozen=True)
class Cause:
    """What had set back a job that fails."""

    nodes: Sequence[str]
    oversize: Oversize | None
    setback: str | None
    """As in `JobRecord.setback`. It stands in if neither of the others is known."""
    was_cloudy: bool
    cut_short: str | None = None
    """A step that was so much slower than declared that a battery has cut it short."""


@dataclass(frozen=True)
class StoreDown:
    """The object store does not give the products of the jobs `sources`, so no plan could have delivered."""

    sources: Sequence[str]


def reason(
    failure: Failure,
    cause: Cause | StoreDown | None = None,
    tried: StepError | None = None,
    keepers: Sequence[str] = (),
) -> str:
    """Return what the client is told of a job that has failed.

    `tried` is an error of the job that might have passed, and `keepers` are stations that may have its product.
    """
    parts = [_what_failed(failure)]
    if cause:
        parts.append(_what_set_it_back(cause))
    if tried:
        parts.append(f"in an attempt at step {tried.output.step}, {tried.why}")
    if keepers:
        parts.append(f"an operator may be able to reclaim its product from {', '.join(keepers)}")
    return "; ".join(parts)


def _what_failed(failure: Failure) -> str:
    match failure:
        case StepFailed(error):
            return f"step {error.output.step}: {error.why}"
        case WindowMissed(capture, was_taken):
            fate = "its capture was lost" if was_taken else "it was not captured, or its capture was lost"
            return f"the window of '{capture}' has closed, and {fate}; order it again under a new key"
        case Overdue(grace_s):
            return f"still not delivered {grace_s / 3600:.0f} hours after its deadline"
        case OutOfReruns(reruns):
            return f"given up after {reruns} repairs that ran a step again"
        case NoRepair(refusal):
            return f"no new plan could be found ({refusal.reason})"
        case NoRepairInTime(refusal, late_s):
            return f"{refusal.reason}, and it would be {late_s / 3600:.0f} hours late"
        case TooCloudy(tile, clearest_percent, captures, allowed_percent, other_tiles, may_settle):
            others = f" (and so with {other_tiles} more of its tiles)" if other_tiles else ""
            nor = ", nor could the clearest" if may_settle else ""
            return (
                f"too cloudy: '{tile}' had {clearest_percent:.0f}% cloud at best, in "
                f"{captures} capture{'s' * (captures > 1)}, and may have {allowed_percent:g}%"
                f"{others}; no further capture could be delivered by the deadline{nor}"
            )
    assert_never(failure)


def _what_set_it_back(cause: Cause | StoreDown) -> str:
    if isinstance(cause, StoreDown):
        return (
            f"the object store did not answer for the product of {min(cause.sources)!r}; "
            "order again under a new key once it is back"
        )
    parts = [f"set back by {', '.join(cause.nodes)}"] if cause.nodes else []
    if oversize := cause.oversize:
        parts.append(
            f"the output of '{oversize.step}' was {oversize.size_mb:,.0f} MB, "
            f"where the fleet file's figures give {oversize.figure_mb:,.0f} MB"
        )
    if cause.cut_short:
        parts.append(
            f"'{cause.cut_short}' was slower than the fleet file says, and a low battery cut it short"
        )
    otherwise = "set back by cloud" if cause.was_cloudy else "the cause is unknown"
    return ", and ".join(parts) or cause.setback or otherwise
