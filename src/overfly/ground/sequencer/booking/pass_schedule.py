"""Tells each station which passes are booked at its antennas, and which its owner has denied.

The schedule follows from the saved plans, so a new leader has it as soon as it has read them. A station is sent its
whole schedule whenever that changes. Its heartbeats say which version it has, and it is sent the schedule again if that
is not the latest. That makes up for a lost message and for a restart.
"""

from collections.abc import Callable, Sequence

from overfly.ground.network.messages import BookedPasses, Heartbeat, Message
from overfly.model.jobs.plan import BookedPass, Plan
from overfly.model.operations.denial import Denial
from overfly.model.ports import Clock


class PassSchedule:
    """The leader's list of the passes that its jobs have booked."""

    def __init__(self, clock: Clock, term: int, tell: Callable[[str, Message], None]) -> None:
        self._clock, self._term, self._tell = clock, term, tell
        self._by_job: dict[str, tuple[BookedPass, ...]] = {}
        self._by_station: dict[str, dict[BookedPass, None]] = {}
        self._changes: dict[str, int] = {}
        """How often each station's schedule has changed in this term."""
        self._denials: Sequence[Denial] = ()
        self._is_complete = False

    def between(self, from_s: float, until_s: float) -> tuple[BookedPass, ...]:
        """Return the booked passes that overlap this span, earliest first."""
        every = (booked for passes in self._by_job.values() for booked in passes)
        return tuple(
            sorted((p for p in every if from_s < p.end_s and p.start_s < until_s), key=lambda p: p.start_s)
        )

    def begin(self) -> None:
        """Start telling the stations, now that every inherited plan is in the schedule."""
        self._is_complete = True
        for station in self._by_station:
            self._send(station)

    def follow(self, plan: Plan) -> None:
        """Replace a job's passes with those of a plan that has been saved."""
        self._replace(plan.job, (*plan.booked_passes(), *plan.unrecalled))

    def forget(self, job: str) -> None:
        self._replace(job, ())

    def deny(self, denials: Sequence[Denial]) -> None:
        changed, self._denials = set(denials) ^ set(self._denials), denials
        self._changed({denial.station for denial in changed})

    def hear(self, beat: Heartbeat) -> None:
        """Send a station its schedule if its heartbeat shows that it lacks the latest."""
        if beat.schedule < self._version(beat.station):
            self._send(beat.station)

    def _replace(self, job: str, new: tuple[BookedPass, ...]) -> None:
        old, now_s = self._by_job.pop(job, ()), self._clock.now()
        if new:
            self._by_job[job] = new
        for booked in old:
            self._by_station[booked.station].pop(booked, None)
        for booked in new:
            self._by_station.setdefault(booked.station, {})[booked] = None
        self._changed({booked.station for booked in set(old) ^ set(new) if booked.start_s > now_s})

    def _changed(self, stations: set[str]) -> None:
        for station in sorted(stations):
            self._changes[station] = self._changes.get(station, 0) + 1
            self._send(station)

    def _version(self, station: str) -> tuple[int, int]:
        return self._term, self._changes.get(station, 0)

    def _send(self, station: str) -> None:
        if self._is_complete:
            now_s = self._clock.now()
            passes = tuple(booked for booked in self._by_station.get(station, ()) if booked.start_s > now_s)
            denials = tuple(denial for denial in self._denials if denial.station == station)
            self._tell(station, BookedPasses(self._version(station), passes, denials))
