"""Finds the plans and routes that use a pass which its station's owner has denied."""

from collections.abc import Iterable, Sequence

from overfly.contacts.plan import ContactPlan
from overfly.ground.estimation.orbit_losses import Loss, OrbitLosses
from overfly.model.fleets.contact import BrokenContact
from overfly.model.jobs.plan import Hop, Plan, Route, hops_of
from overfly.model.operations.denial import Denial


class DeniedPasses:
    def __init__(self, contacts: ContactPlan) -> None:
        self._contacts = contacts
        self.changes = 0
        self.set(())

    def set(self, denials: Sequence[Denial]) -> None:
        self.denials = tuple(denials)
        self.changes += 1
        self._at: dict[str, list[Denial]] = {}
        for denial in denials:
            self._at.setdefault(denial.station, []).append(denial)

    def cover(self, satellite: str, station: str, start_s: float, end_s: float) -> bool:
        return any(denial.covers(satellite, station, start_s, end_s) for denial in self._at.get(station, ()))

    def explain(self, satellite: str, station: str, from_s: float, until_s: float) -> bool:
        """Return whether the two had a denied pass at this time."""
        lately = self._contacts.of(satellite, from_s, until_s) if station in self._at else ()
        return any(c.peer == station and self.cover(satellite, station, c.start_s, c.end_s) for c in lately)

    def ahead(self, now_s: float) -> Iterable[BrokenContact]:
        """Return the denials whose passes may not be over, as contacts that routes must keep off."""
        pending = (one for one in self.denials if one.until_s + self._contacts.longest_s > now_s)
        return (BrokenContact(one.satellite or "", one.station, one.until_s, one.from_s) for one in pending)

    def losses(self, plan: Plan) -> OrbitLosses:
        """Return the transfers and commands that need a denied pass. Each loss is about its station."""
        if not self._at:
            return OrbitLosses({}, {}, {})

        def lost(source: str, route: Route) -> Loss | None:
            return next(filter(None, (self._loss(*each) for each in hops_of(source, route))), None)

        ways = plan.command_routes.items()
        return OrbitLosses(
            {},
            {
                transfer: loss
                for transfer in plan.transfers
                if (loss := lost(transfer.source, transfer.route))
            },
            {satellite: loss for satellite, way in ways if (loss := lost(way.station, way.route))},
        )

    def _loss(self, sender: str, hop: Hop) -> Loss | None:
        is_station = self._contacts.fleet.is_station
        satellite, station = sorted((sender, hop.to), key=is_station)
        if station not in self._at or is_station(satellite):
            return None
        end_s = min(self._contacts.closes_s(sender, hop), hop.opens_s + self._contacts.longest_s)
        in_time = (denial for denial in self._at[station] if denial.at_s <= hop.end_s)
        if not any(denial.covers(satellite, station, hop.opens_s, end_s) for denial in in_time):
            return None
        return Loss(
            frozenset((station,)), {"nodes": [satellite, station], "start_s": hop.opens_s, "end_s": end_s}
        )
