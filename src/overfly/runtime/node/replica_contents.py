"""What a pool's replicas of the ledger hold, and the least that they must be sent. No I/O.

Entering all plans takes each worker over a second when there are thousands. A new leader's ledger is nearly the one
that they have, so a reset clears nothing at first. It only makes every reservation *unclaimed*. One that is stated
again as it was is not sent, and those that nobody has claimed are removed before the next plan is made.

Other versions of the fleet may number the resources differently, so those do clear the replicas.
"""

from collections.abc import Iterator, Sequence

from overfly.model.fleets.almanac import FleetVersion
from overfly.model.jobs.plan import Reservations
from overfly.runtime.node.planner_messages import Apply, Follow, Foresee, Reset, Update

_AT_ONCE = 100
"""The most jobs in one message."""


class ReplicaContents:
    def __init__(self) -> None:
        self._held: dict[str, Reservations] = {}
        self._versions: Sequence[FleetVersion] = ()
        self._forecast = Foresee(None)
        self._unclaimed: set[str] = set()
        self._awaits_versions = False
        """Whether nothing has been said since a reset. A user that has versions gives them before any reservation."""

    def whole(self) -> Iterator[Update]:
        """Yield what makes any replica the same as these."""
        yield from (Reset(), Follow(self._versions), self._forecast)
        yield from (Apply([reservations]) for reservations in self._held.values())

    def take(self, update: Update) -> list[Update]:
        """Take in what the pool's user says, and return what the replicas must be sent."""
        match update:
            case Reset():
                self._unclaimed, self._awaits_versions = set(self._held), True
                return self.take(Foresee(None))
            case Foresee():
                was, self._forecast = self._forecast, update
                return [] if was.forecast is update.forecast else [update]
            case Follow():
                return self._follow(update.versions)
            case Apply():
                first = self._follow(()) if self._awaits_versions else []
                news = [new for new in update.change if self._enter(new)]
                return [*first, *(Apply(news[at : at + _AT_ONCE]) for at in range(0, len(news), _AT_ONCE))]

    def settle(self) -> list[Update]:
        """Return what removes the unclaimed reservations. It must be sent before any request for a plan."""
        if self._unclaimed and len(self._unclaimed) == len(self._held):
            self._held, self._unclaimed = {}, set()
            return [*self.take(Apply(())), *self.whole()]
        return self.take(Apply([Reservations(owner) for owner in sorted(self._unclaimed)]))

    def _follow(self, versions: Sequence[FleetVersion]) -> list[Update]:
        is_first, is_same = self._awaits_versions, tuple(versions) == tuple(self._versions)
        self._versions, self._awaits_versions = tuple(versions), False
        if not is_first:
            return [Follow(versions)]
        if is_same:
            return []
        self._held, self._unclaimed = {}, set()
        return list(self.whole())

    def _enter(self, new: Reservations) -> bool:
        """Return whether the replicas must hear of `new`."""
        is_kept = new.owner in self._unclaimed and ((old := self._held[new.owner]) is new or old == new)
        self._unclaimed.discard(new.owner)
        self._held[new.owner] = new
        if not new.packed:
            del self._held[new.owner]
        return not is_kept
