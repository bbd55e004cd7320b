"""Why a job has no plan. Code decides on these types, and `Refusal.reason` alone puts them into words.

A refusal has one *cause*, with its figures. On its way to the client it may gather *circumstances*, each of which
limits what the cause claims: that a search was cut short, say, or that some nodes were left out of it.
"""

import re
from datetime import datetime
from enum import StrEnum, auto
from typing import assert_never

from msgspec.structs import replace

from overfly.model.codec import Extensible, Message
from overfly.model.inputs.times import duration_text
from overfly.model.jobs.job import Limit
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S

SPLIT_THE_JOB = "Split the job"
"""The remedy in the reason of a job that alone has more data than its analyst's whole quota."""
_MAX_NAMED = 6


class Obstacle(StrEnum):
    """The causes that have no figures. `_SENTENCES` says what each one means."""

    # What ran out in the search
    CAMERAS = auto()
    PROCESSORS = auto()
    NO_PROCESSING_STATION = auto()
    STORAGE = auto()
    CROSSLINKS = auto()
    PASSES = auto()
    PASSES_FOR_INPUTS = auto()
    LINES = auto()
    TURNS = auto()
    ENERGY = auto()
    UPLINKS = auto()
    SITES = auto()
    OVERFLIGHTS = auto()
    TOO_EARLY = auto()
    SOURCES = auto()
    # What is kept from the job
    RESERVE = auto()
    RESERVE_WITH_LINES = auto()
    MARGIN = auto()
    CONGESTED = auto()
    OVERCOMMITTED = auto()
    # What is only assumed of the batteries
    ASSUMED_ENERGY = auto()
    UNREPORTED_ENERGY = auto()
    ENERGY_KEPT_AS_SLACK = auto()
    # What went wrong in ground control
    NOT_RESERVED = auto()
    NOTHING_SOONER = auto()
    WOULD_OVERBOOK = auto()
    OVERLOADED = auto()
    OVERTAKEN = auto()
    PLANNED_TOO_LATE = auto()
    TOO_SLOW_TO_PLAN = auto()
    PLANNER_FAILED = auto()
    SLOW_HOSTS = auto()
    UNPLANNED_SOURCE = auto()
    UNREACHABLE_SOURCE = auto()


_PASSING = (
    *(Obstacle.SITES, Obstacle.ASSUMED_ENERGY, Obstacle.UNREPORTED_ENERGY, Obstacle.ENERGY_KEPT_AS_SLACK),
    *(Obstacle.OVERLOADED, Obstacle.OVERTAKEN, Obstacle.PLANNED_TOO_LATE, Obstacle.SLOW_HOSTS),
    *(Obstacle.UNPLANNED_SOURCE, Obstacle.UNREACHABLE_SOURCE),
)
"""The obstacles that pass with time, even in an idle fleet."""
_OF_THE_JOB = (
    *(Obstacle.OVERFLIGHTS, Obstacle.TOO_EARLY, Obstacle.SOURCES),
    *(Obstacle.TOO_SLOW_TO_PLAN, Obstacle.PLANNER_FAILED),
)
_SHARED = tuple(it for it in Obstacle if it not in (*_PASSING, *_OF_THE_JOB))
"""The rest are a lack of something that other jobs may have taken."""


def holds_for_every_job(limit: Limit | None) -> bool:
    """Return whether an analyst meets a limit at any place and start. A fair share is measured at one of each."""
    return limit not in (None, "fair_share")


class NoAccess(Message, frozen=True):
    """No satellite can take a capture in time, on the terms that it sets."""

    capture: str
    min_sun_elevation_deg: float | None
    max_off_nadir_deg: float | None
    has_window: bool
    satellite: str = ""
    """The only one that may take it, if the capture names one."""


class NoDaylight(Message, frozen=True):
    """The sun stays lower than a capture asks, through its window or else for as long as a job may wait."""

    capture: str
    min_sun_elevation_deg: float
    has_window: bool


class WindowOver(Message, frozen=True):
    capture: str
    earliest: datetime


class WindowTooFar(Message, frozen=True):
    capture: str
    now: datetime


class WindowAfterDeadline(Message, frozen=True):
    capture: str
    due: datetime


class LateBaseline(Message, frozen=True):
    """The baseline of `step` may be later than its capture, which can be as early as `first`."""

    step: str
    first: datetime
    first_s: float


class NoWeather(Message, frozen=True):
    """A capture has a limit on cloud at a time, or else a place, that the weather's file lacks. It has only `reach`."""

    capture: str
    is_for_time: bool
    reach: str


class BadInput(Message, frozen=True):
    """A job names a product that it cannot have, or that its steps cannot read."""

    words: str


class LongSteps(Message, frozen=True):
    least_s: float


class NoStore(Message, frozen=True):
    """One `part` of the job needs more room than plans may book on any satellite."""

    part: str
    needs_mb: float
    storage_mb: float
    spare_mb: float


class NoCrosslinks(Message, frozen=True):
    """One satellite would have to do the whole job. `no_store` is given if none has the room."""

    no_store: NoStore | None


class TooManyPieces(Message, frozen=True):
    pieces: int
    most: int
    piece_mb: float


class TooManyEmptyPixels(Message, frozen=True):
    pixels: int
    most: int


class WouldBeCoarser(Message, frozen=True):
    """At the resolution of its tiles, the image of `step` would have more empty pixels than an image may."""

    step: str
    pixels: int
    most: int


class PlanTooLarge(Message, frozen=True):
    size_bytes: int
    most_bytes: int


class InternalError(Message, frozen=True):
    name: str


Cause = (
    Obstacle
    | NoAccess
    | NoDaylight
    | WindowOver
    | WindowTooFar
    | WindowAfterDeadline
    | LateBaseline
    | NoWeather
    | BadInput
    | LongSteps
    | NoStore
    | NoCrosslinks
    | TooManyPieces
    | TooManyEmptyPixels
    | WouldBeCoarser
    | PlanTooLarge
    | InternalError
)


class ShortSearch(Message, frozen=True):
    """The fleet's policy ended the search before the deadline, `searched_s` after the job's start."""

    searched_s: float


class BeyondHorizon(Message, frozen=True):
    """The deadline lies beyond what any search considers."""

    horizon_s: int


class SlowUplink(Message, frozen=True):
    """The job had a plan, until it allowed for the time that its commands take."""


class SlowPlanning(Message, frozen=True):
    """The job had a plan, until it allowed `lead_s` for making one."""

    lead_s: float


class PlannedOutages(Message, frozen=True):
    """The job had a plan, until it kept clear of `nodes`. The cause is worth telling only if it is the fleet's load."""

    nodes: frozenset[str]
    is_for_load: bool


class NodesAway(Message, frozen=True):
    """The job would have had a plan with `nodes`, which get no new work for now."""

    nodes: frozenset[str]


class KeptForLonePieces(Message, frozen=True):
    """Some working satellites were left out of the search: see `loans.py` in ground control."""

    satellites: int


class FullDisks(Message, frozen=True):
    """Some stations were left out of the search, since their disks have no room for the job."""

    stations: tuple[str, ...]


Circumstance = (
    ShortSearch
    | BeyondHorizon
    | SlowUplink
    | SlowPlanning
    | PlannedOutages
    | NodesAway
    | KeptForLonePieces
    | FullDisks
)


class Refusal(Extensible, frozen=True):
    cause: Cause
    earliest_deadline_s: float | None = None
    retry_after_s: float | None = None
    """If the job was refused for a load that will pass: how long to wait before submitting it again."""
    circumstances: tuple[Circumstance, ...] = ()

    def given(self, circumstance: Circumstance) -> "Refusal":
        return replace(self, circumstances=(*self.circumstances, circumstance))

    @property
    def is_for_room(self) -> bool:
        """Whether the job lacks storage, or other room that jobs free as they end."""
        return self.cause in (Obstacle.STORAGE, Obstacle.RESERVE, Obstacle.RESERVE_WITH_LINES)

    @property
    def is_for_backlog(self) -> bool:
        return self.cause in (Obstacle.CONGESTED, Obstacle.OVERCOMMITTED)

    @property
    def is_for_capacity(self) -> bool:
        """Whether the job lacks something that the fleet has only so much of in any one hour."""
        return self.cause in _SHARED or self.cause is Obstacle.OVERFLIGHTS

    @property
    def had_plan(self) -> bool:
        """Whether the search found a plan that is in time, and only admission control turned it down."""
        return self.cause is Obstacle.MARGIN or self.is_for_backlog

    @property
    def is_for_load(self) -> bool:
        """Whether a fleet with less to do might take the job."""
        return self.retry_after_s is not None or self.is_for_room or self.had_plan

    def may_pass(self, *, is_idle: bool) -> bool:
        """Return whether other jobs, an outage or trouble on the ground may be the cause, and not the job itself."""
        is_for_now = any(
            isinstance(it, PlannedOutages | NodesAway | SlowPlanning) for it in self.circumstances
        )
        is_for_others = self.cause in _SHARED and not is_idle
        return self.retry_after_s is not None or self.cause in _PASSING or is_for_now or is_for_others

    @property
    def kind(self) -> str:
        """The cause in a word, by which refusals are counted."""
        cause = self.cause
        return (
            cause.value
            if isinstance(cause, Obstacle)
            else re.sub(r"\B([A-Z])", r"_\1", type(cause).__name__).lower()
        )

    @property
    def reason(self) -> str:
        """The refusal in words for the analyst."""
        words = _sentence(self.cause)
        for circumstance in self.circumstances:
            words = _qualified(words, circumstance)
        return words


_WHEN_POSSIBLE = 'with `"start": "when_possible"` its deadline would count from then'
_NO_ENERGY = "the batteries of the satellites that could do its work have too little energy left"
_KEPT = "or storage that is kept for urgent jobs, smaller jobs and repairs"
_SENTENCES = {
    Obstacle.CAMERAS: "the cameras that pass over its targets are fully booked",
    Obstacle.PROCESSORS: "the processors that could run its steps have too little time left",
    Obstacle.NO_PROCESSING_STATION: "the steps that read a product run at stations, and none with processors is up",
    Obstacle.STORAGE: (
        "the satellites that could hold its data have too little storage left for all its outputs at once, "
        "beside the room that is kept for other jobs and for repairs"
    ),
    Obstacle.CROSSLINKS: "the crosslinks cannot bring its inputs together in time",
    Obstacle.PASSES: "the passes over ground stations cannot bring its product down in time",
    Obstacle.PASSES_FOR_INPUTS: "the passes over ground stations cannot bring its inputs together in time",
    Obstacle.LINES: "the lines between stations cannot carry its data in time",
    Obstacle.TURNS: "the satellites that pass over its targets have no time to turn between their captures",
    Obstacle.ENERGY: _NO_ENERGY,
    Obstacle.UPLINKS: "the uplinks have no room for its commands",
    Obstacle.SITES: "too few of the sites that could keep its product are up",
    Obstacle.OVERFLIGHTS: "too few satellites pass over its targets before the deadline",
    Obstacle.TOO_EARLY: f"the daylight or the time window that its captures ask for comes too late; {_WHEN_POSSIBLE}",
    Obstacle.SOURCES: "the jobs whose products it reads are delivered too late for its deadline",
    Obstacle.UNPLANNED_SOURCE: "a job whose product it reads has been set back, and has no new plan yet",
    Obstacle.UNREACHABLE_SOURCE: "no site within reach has a product that it reads, until its sites are back",
    Obstacle.RESERVE: f"it could meet its deadline only on camera time, processor time {_KEPT}",
    Obstacle.RESERVE_WITH_LINES: (
        f"it could meet its deadline only on camera time, processor time, time on the lines between stations {_KEPT}"
    ),
    Obstacle.MARGIN: (
        "it could meet its deadline, but not with the margin of time that is kept for repairs and urgent jobs"
    ),
    Obstacle.CONGESTED: (
        "the crosslinks are congested, and their time is kept for repairs and for jobs that need less of it"
    ),
    Obstacle.OVERCOMMITTED: "the fleet has more work than its crosslinks can carry in time",
    Obstacle.ASSUMED_ENERGY: (
        f"{_NO_ENERGY}, or that is only assumed: a satellite whose host has just restarted "
        "assumes the worst of its charge until the Sun has had time to fill its battery, "
        "so it may help to try again later"
    ),
    Obstacle.UNREPORTED_ENERGY: (
        "ground control has yet to hear, after a restart, how much energy the satellites have"
    ),
    Obstacle.ENERGY_KEPT_AS_SLACK: (
        "the energy that it needs is kept as slack until the satellites next report their charge, "
        "in case their hosts have restarted"
    ),
    Obstacle.NOT_RESERVED: "the plan that was to be repaired no longer holds its reservations",
    Obstacle.NOTHING_SOONER: "no sooner plan could be found",
    Obstacle.WOULD_OVERBOOK: "its data would take storage that other jobs have reserved",
    Obstacle.OVERLOADED: "ground control gets more jobs than it admits just now",
    Obstacle.SLOW_HOSTS: "the satellites' hosts are too slow for the fleet's clock",
    Obstacle.OVERTAKEN: (
        "it takes so long to plan that other jobs have each time taken what its plan needed; split it"
    ),
    Obstacle.PLANNED_TOO_LATE: (
        "its deadline has passed while it waited for ground control to plan it; submit it again"
    ),
    Obstacle.TOO_SLOW_TO_PLAN: (
        "it has taken longer to plan than Overfly allows one job; "
        "split it into smaller jobs, or submit it again if ground control's computer was overloaded"
    ),
    Obstacle.PLANNER_FAILED: "the planner failed on this job; the control site's log says why",
}


def _sentence(cause: Cause) -> str:
    match cause:
        case Obstacle():
            return _SENTENCES[cause]
        case NoAccess(capture, light, view, has_window, satellite):
            terms = "" if light is None else f" in daylight (the sun {light:g} degrees high)"
            terms += "" if view is None else f" at most {view:g} degrees off nadir"
            terms += " within its window and" if has_window else ""
            if satellite:
                return (
                    f"no satellite named {satellite!r} can be commanded in time to image '{capture}'{terms} before the "
                    "deadline; take a later one from `overfly opportunities`, with all of the area in view"
                )
            return f"no satellite can be commanded in time to image '{capture}'{terms} before the deadline"
        case NoDaylight(capture, light, has_window):
            lack = f"so '{capture}' cannot be imaged in daylight (the sun {light:g} degrees high)"
            if has_window:
                return f"it is night there throughout the `window`, {lack}; give a window that has daylight"
            return (
                f"it is polar night there for over {MAX_NOT_BEFORE_S // 86_400} days, {lack}; order it later"
            )
        case WindowOver(capture, earliest):
            return (
                f"the `window` of '{capture}' is over before the capture could begin, "
                f"which is at {earliest.isoformat()} by this fleet's clock; give a later window"
            )
        case WindowTooFar(capture, now):
            return (
                f"the `window` of '{capture}' opens over {MAX_NOT_BEFORE_S // 86_400} days from now, which is "
                f"{now.isoformat()} by this fleet's clock, and a job waits no longer; order it nearer to that time"
            )
        case WindowAfterDeadline(capture, due):
            return f"the `window` of '{capture}' opens after the job's deadline, {due.isoformat()}; {_WHEN_POSSIBLE}"
        case LateBaseline(step, first, first_s):
            return (
                f"the `baseline_s` of '{step}' may be later than its capture, and a change looks back; "
                f"give a time before {first.isoformat()}, which is mission second {first_s:.0f}"
            )
        case NoWeather(capture, is_for_time, reach):
            lack = "some of the time until its deadline" if is_for_time else "that place"
            return (
                f"'{capture}' has a limit on cloud, but the fleet's `grib` file has no weather for {lack}. It has "
                f"{reach}; order within those, or set `{'repeats' if is_for_time else 'clear_elsewhere'} = true` "
                "under [weather]"
            )
        case BadInput(words):
            return words
        case LongSteps(least_s):
            least = duration_text(least_s)
            return f"even idle processors would need {least} for its steps, which leaves too little time"
        case NoStore(part, needs_mb, storage_mb, spare_mb):
            return (
                f"Overfly books storage for {part} on one satellite, all at once: {needs_mb:,.0f} MB. "
                f"A satellite has {storage_mb:,.0f} MB, of which {spare_mb:,.0f} MB is kept for repairs"
            )
        case NoCrosslinks(no_store):
            why = _sentence(no_store) if no_store else "no one satellite can take all its captures in time"
            return f"the fleet has no crosslinks, and {why}"
        case TooManyPieces(pieces, most, piece_mb):
            return (
                f"its outputs make {pieces:,} pieces at this fleet's `piece_mb` of {piece_mb:g}, "
                f"and Overfly plans at most {most:,} for one job"
            )
        case TooManyEmptyPixels(pixels, most):
            return (
                f"its steps would go over {pixels:,} empty pixels between its tiles, and Overfly allows one job "
                f"{most:,}; join the tiles in one mosaic, after the other steps"
            )
        case WouldBeCoarser(step, pixels, most):
            return (
                f"'{step}' would lose its resolution, since it needs {pixels:,} pixels for the ground between its "
                f"tiles, and an image may have {most:,}; order the area in parts"
            )
        case PlanTooLarge(size_bytes, most_bytes):
            return (
                f"its plan would take {size_bytes:,} bytes of the job records, and may take {most_bytes:,}. "
                "A plan repeats the job's `key` and a step's `id` for every input and every transfer, "
                "so shorten those, or split the job"
            )
        case InternalError(name):
            return f"an error in Overfly itself ({name}); the control site's log says more"
    assert_never(cause)


def _named(nodes: frozenset[str]) -> str:
    return ", ".join(sorted(nodes)[:_MAX_NAMED]) + (" and others" if len(nodes) > _MAX_NAMED else "")


def _qualified(words: str, circumstance: Circumstance) -> str:
    match circumstance:
        case ShortSearch(searched_s):
            limit = (
                f"the fleet's `search.horizons_s` allows this job only its first {duration_text(searched_s)}"
            )
            return f"{limit}, and within those {words.removesuffix(' before the deadline')}"
        case BeyondHorizon(horizon_s):
            return f"{words} (Overfly plans up to a horizon of {horizon_s // 3600} hours)"
        case SlowUplink():
            return f"{words}, given the time that its commands take on slow links"
        case SlowPlanning(lead_s):
            return f"it takes so long to plan that it could begin only in {duration_text(lead_s)}, and then {words}"
        case PlannedOutages(nodes, is_for_load):
            needs = f"it would need nodes that have a planned outage before it is done ({_named(nodes)})"
            return f"{needs}, and without those {words}" if is_for_load else needs
        case NodesAway(nodes):
            return f"{words}, while nodes that it would need are down or kept from new jobs ({_named(nodes)})"
        case KeptForLonePieces(satellites):
            kept = "1 satellite is" if satellites == 1 else f"{satellites} satellites are"
            return f"{words}, while {kept} kept for repairs, to send data that has no second copy"
        case FullDisks(stations):
            return f"{words}, while the disk of {', '.join(stations)} has no room for its data"
    assert_never(circumstance)
