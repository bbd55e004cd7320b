"""Works out how long a client has been trying to submit a job before the leader saw it.

Promise 5 (`docs/promises.md`) counts a job's time from its client's first try. While all is well on the ground, the
leader sees that try. After a fault, the try may have been lost or answered with 503. So a client may say how long it
has waited. Of one that does not, the leader assumes the earliest time that is possible:

- A client that gets no answer tries again, at a site that works, within `PATIENCE_WALL_S`.
- No try can succeed while there is no leader. So a span that reaches into such a period extends to before it.
- A leader's end loses the tries that it had not decided. So such a period counts from the earliest of those.
- If no control site or product site had a fault in that span, no try was lost.
- While there is a leader, no try is lost at a site before its fault begins. That is after its last heartbeat.
- A fleet opens when it first has a leader. Its first start is no fault, unless a site restarts, is paused or is cut
  off meanwhile. A site that knows of that tells the others.

A stated wait first comes off the job's `not_before_s`. Of the remainder, no more is put down to a fault than that rule
allows. For the rest, as for the time in which busy sites have turned the job away, the first plan must deliver so much
sooner. So to claim a longer wait is only to ask for an earlier start or a shorter deadline.

If the plan's margin does not cover the part that faults explain, the job is logged as `admission_held_up`. If its
client has not said that it waited, the kind is `admission_in_doubt`. No job is refused for a wait that is only assumed.
"""

import math
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.ports import NamedClock
from overfly.model.timeouts import LEADER_WALL_S, PATIENCE_WALL_S, SILENT_WALL_S, STUCK_WALL_S

CLIENT_LISTENS_WALL_S = SILENT_WALL_S
"""A client waits at least this long for an answer. After that, it may have given up and sent its request again."""


class ThisTry(NamedTuple):
    """What a site knows of one try at submitting a job."""

    waited_wall_s: float | None = None
    """How long ago its client first tried, if that has said so."""
    left: Future[None] | None = None
    """It is resolved if the client hangs up."""
    queued_s: float = 0
    """For how long the job has waited at this site, in a batch."""
    turned_away_wall_s: Mapping[int, float] = {}
    """For how long this site has turned away each job since it last took a try, by its mark: see `turned_away.py`."""
    has_credit: bool = False
    """Whether it has got its credit from the API process: see `service/credits.py`."""
    tokens_revision: int = 0
    """As in `Admit`."""


class Troubles(NamedTuple):
    """All that a `FirstTries` remembers."""

    troubled_s: dict[str, float]
    well_s: dict[str, tuple[float, float]]
    leaderless_s: tuple[float, float]
    top_speed: float


class FirstTries:
    """Tracks recent faults on the ground, as one station sees them, to estimate when a client first tried to submit."""

    def __init__(self, host: NamedClock, fleet: Fleet, unheard: Callable[[], Collection[str]]) -> None:
        """`unheard` is as `Membership.out_of_touch`."""
        self._host = host
        self._sites = fleet.sites
        self._unheard = unheard
        self._troubled_s: dict[str, float] = {host.name: host.now()} if host.now() > 0 else {}
        """When each station was last found to have been unable to serve."""
        self._well_s: dict[str, tuple[float, float]] = {}
        """The period before each station's latest fault in which it is known to have served."""
        self._leaderless_s = (-math.inf, -math.inf)
        """The start and end of the latest period in which clients may have found no leader."""
        self.top_speed = host.speed
        """The highest speed that the mission clock has had.

        Past wall time is converted to mission time at this speed, since the clock may have been slowed meanwhile.
        """

    def troubles(self) -> Troubles:
        return Troubles(dict(self._troubled_s), dict(self._well_s), self._leaderless_s, self.top_speed)

    def recall(self, troubles: Troubles) -> None:
        self._troubled_s, self._well_s = dict(troubles.troubled_s), dict(troubles.well_s)
        self._leaderless_s, self.top_speed = troubles.leaderless_s, troubles.top_speed

    def tick(self) -> None:
        self.top_speed = max(self.top_speed, self._host.speed)

    def trouble(self, station: str, at_s: float | None = None, *, since_s: float = -math.inf) -> None:
        """Record that the station could not serve clients until now, or until `at_s`. It could until `since_s`."""
        before_s = self._troubled_s.get(station, -math.inf)
        from_s, until_s = self._well_s.get(station, (-math.inf, -math.inf))
        self._well_s[station] = (before_s, since_s) if since_s > before_s else (from_s, min(until_s, since_s))
        self._troubled_s[station] = self._host.now() if at_s is None else at_s

    def missed_majority(self, asked_s: float) -> None:
        """Record that the records have not answered a call made at `asked_s`.

        A partition can be too short for heartbeats to show it. So unless a known fault explains the silence, the sites
        at both of its ends count.
        """
        if not self.troubled_since(frozenset(), asked_s - LEADER_WALL_S * self.top_speed):
            for site in self._sites:
                self.trouble(site)

    def opened(self) -> None:
        """Record that a new fleet has its first leader. What came before was its first start, and no trouble."""
        self._troubled_s.clear()

    def leaderless(self, since_s: float) -> None:
        """Record that no leader was heard from `since_s` until now."""
        self._leaderless_s = self._earliest_s(since_s), self._host.now()

    @property
    def retry_s(self) -> float:
        return PATIENCE_WALL_S * self.top_speed

    def unseen(self, seen_s: float = math.inf) -> tuple[float, tuple[str, ...]]:
        """Return how long a client may have been retrying before its first try that was seen, and the sites to blame.

        That try came at `seen_s`, or else just now. The time is 0 if no site had a fault.
        """
        seen_s = min(seen_s, self._host.now())
        first_try_s = self._earliest_s(seen_s)
        sites = tuple(sorted(self.troubled_since(frozenset(), first_try_s)))
        if not sites:
            return 0.0, sites
        lost_s = [self._first_lost_s(site, first_try_s) for site in sites]
        if self._leaderless_s[1] >= first_try_s:
            lost_s.append(max(0.0, first_try_s))
        return seen_s - min(seen_s, *lost_s), sites

    def tried_s(self, this_try: ThisTry, received_s: float) -> float | None:
        """Return when a try's client first tried, or None if it has not said."""
        if this_try.waited_wall_s is None:
            return None
        return max(0.0, received_s - this_try.queued_s - this_try.waited_wall_s * self._host.speed)

    def _first_lost_s(self, site: str, earliest_s: float) -> float:
        """Return the earliest time, from `earliest_s` on, of a try that the faults of `site` can have lost."""
        from_s, until_s = self._well_s.get(site, (-math.inf, -math.inf))
        if not from_s < earliest_s <= self._troubled_s.get(site, -math.inf) or until_s == -math.inf:
            return earliest_s
        # A site that works has passed a try on before it is stuck, so its fault loses no older one.
        return max(0.0, earliest_s, until_s - STUCK_WALL_S * self.top_speed)

    def troubled_since(self, nodes: frozenset[str], time_s: float) -> set[str]:
        """Return the stations that have had a fault since `time_s`, among `nodes` and the product sites.

        This station is named beside any plain one, since it may be the one that was cut off.
        """
        troubled = {name for name, at_s in self._troubled_s.items() if at_s >= time_s}
        ours = {name for name in troubled if name in nodes or name in self._sites}
        return ours.union(self._unheard(), [self._host.name] if ours.difference(self._sites) else ())

    def _earliest_s(self, time_s: float) -> float:
        """Return the earliest time at which a client that is still retrying at `time_s` can have made its first try."""
        from_s, until_s = self._leaderless_s
        earliest_s = time_s - self.retry_s
        return min(from_s, earliest_s) if until_s >= earliest_s else earliest_s
