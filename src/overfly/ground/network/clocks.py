"""How far the stations' clocks may differ, and how a time that one has read is turned into another's.

Clocks should agree within `SKEW_S`. Ground control goes on working until they differ by `TOLERATED_S`, and a station
that is further ahead is shut out. At speed 1 both are longer than most timeouts. So no interval that a timeout judges
may begin on one clock and end on another, unless the difference has been taken out.

A message cannot arrive before it was sent. So each heartbeat shows that its sender is ahead by at least the time that
it bears, less the time of its arrival. No delay can make that too much, and equal clocks are never corrected.
"""

from msgspec.structs import replace

from overfly.ground.network.messages import Admit, Cancel, DryRun
from overfly.model.messaging.messages import SKEW_S
from overfly.model.ports import Clock
from overfly.model.timeouts import PATIENCE_WALL_S, SILENT_WALL_S

DatedTry = Admit | DryRun | Cancel

TOLERATED_S = 5 * SKEW_S

assert TOLERATED_S + SILENT_WALL_S < PATIENCE_WALL_S, (
    "no tolerated clock counts as far behind, even at speed 1"
)


def tolerated_s(clock: Clock) -> float:
    """Return how far another station's clock may be ahead. Wall clocks differ by more mission time at a high speed."""
    return max(TOLERATED_S, SILENT_WALL_S * clock.speed)


def agreeing_s(clock: Clock) -> float:
    """Return how far a site's clock may be behind the others', if it is to date or judge anything for a client."""
    return max(SKEW_S, SILENT_WALL_S * clock.speed)


def shifted(request: DatedTry, by_s: float) -> DatedTry:
    """Return a client's try as it would be dated by a clock that is `by_s` ahead."""
    names = ("received_s", "until_s", "tried_s")
    times_s = {name: getattr(request, name, None) for name in names}
    return replace(request, **{name: at_s + by_s for name, at_s in times_s.items() if at_s is not None})
