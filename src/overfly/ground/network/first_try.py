"""How long a client may have been trying before any site saw its job.

Promise 5 counts a job from its client's first try. While all is well on the ground, the leader sees that try.
After trouble it may have been lost, or answered 503, and the leader cannot know. So it assumes the earliest:

- A client that got no answer has asked again, at a site that works, within `CLIENT_RETRY_WALL_S`.
- While no site led, no try could succeed. So a span that reaches into such a spell reaches back to before it.
- If no site or product site was in trouble in that span, no try was lost.

The guess changes no deadline. If the first plan does not make up for it, the job is logged as held up at admission.
"""

import math
from collections.abc import Callable

from overfly.model.fleet import Fleet
from overfly.model.ports import Host

CLIENT_RETRY_WALL_S = 20
CLIENT_LISTENS_WALL_S = 1.0
"""After this long, a client may have stopped listening and asked again."""


class FirstTries:
    """What one station knows of trouble on the ground."""

    def __init__(self, host: Host, fleet: Fleet, hears: Callable[[str], bool]) -> None:
        self._host = host
        self._product_sites = fleet.product_sites
        self._hears = hears
        self._troubled_s: dict[str, float] = {host.name: host.now()} if host.now() > 0 else {}
        """When each station was last found to have been away."""
        self._unled_s = (-math.inf, -math.inf)
        """The start and end of the latest spell in which no leader was heard for long enough to serve everyone."""
        self.top_speed = host.speed
        """The clock may have been slowed since a client's first try, so wall time is counted back at this speed."""

    def tick(self) -> None:
        self.top_speed = max(self.top_speed, self._host.speed)

    def trouble(self, station: str, at_s: float | None = None) -> None:
        """It could not serve clients, until now or until that time."""
        self._troubled_s[station] = self._host.now() if at_s is None else at_s

    def unled(self, since_s: float) -> None:
        """A leader is heard again."""
        self._unled_s = self._earliest_s(since_s), self._host.now()

    @property
    def retry_s(self) -> float:
        return CLIENT_RETRY_WALL_S * self.top_speed

    def unseen(self) -> tuple[float, tuple[str, ...]]:
        """How long the client of a job that is admitted now may have been trying, and which sites were the reason."""
        now_s = self._host.now()
        first_try_s = self._earliest_s(now_s)
        sites = tuple(sorted(self.troubled_since(frozenset(), first_try_s)))
        return now_s - first_try_s if sites else 0.0, sites

    def troubled_since(self, nodes: frozenset[str], time_s: float) -> set[str]:
        """Of these nodes and the product sites. If a product site is silent, it may be this station that is cut off."""
        troubled = {name for name, at_s in self._troubled_s.items() if at_s >= time_s}
        silent = {site for site in self._product_sites if not self._hears(site)}
        ours = {name for name in troubled if name in nodes or name in self._product_sites}
        return ours | silent | ({self._host.name} if silent else set())

    def _earliest_s(self, time_s: float) -> float:
        """How far back the first try may lie of a client that is still trying at this time."""
        from_s, until_s = self._unled_s
        earliest_s = time_s - self.retry_s
        return min(from_s, earliest_s) if until_s >= earliest_s else earliest_s
