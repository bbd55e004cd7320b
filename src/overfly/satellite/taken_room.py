"""Names a job that finds no room in this store, with the jobs whose data has overstayed there.

Ground control mostly foresees that, and moves the job: see `ground/sequencer/stores/overstays.py`. But while no site
leads, this satellite is the only witness. It knows of no bookings, so it goes by what it knows of each job that has
data here:

- Lone pieces have come without a loan. The fault is at their sender, or at a node that the sender suspected.
- The job has been repaired, a piece has missed a contact, or this satellite has restarted.
- A piece has had to take a detour, so this satellite, or a node that shares its data, may have been slow.
- Word of the job's end is overdue. The same may have held it up, or else a site or a carrier of that word is at fault.
"""

from collections.abc import Mapping

from overfly.contacts.routes import Router
from overfly.dtn.store import Store
from overfly.model.events.failures import RoomTaken
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.bundles import SourceRoute
from overfly.model.ports import Host
from overfly.satellite.assignment import Assignment

_SUSPECTS = "suspects"


class TakenRoom:
    def __init__(
        self, host: Host, fleet: Fleet, store: Store, router: Router, assignments: Mapping[str, Assignment]
    ) -> None:
        self._router = router
        self._host, self._fleet, self._store, self._assignments = host, fleet, store, assignments
        self._suspects = {job: set(label.decode().split()) for job, label in host.disk.labels(_SUSPECTS)}
        """For each job whose lone pieces have come without a loan, the nodes that may have left them alone."""
        self._named: set[tuple[str, str]] = set()
        """The jobs whose room has been logged as taken, each with the job that took it."""

    def note_unasked(self, job: str, source_route: SourceRoute) -> None:
        """Remember how a lone piece has come without a loan. That is on the disk as soon as the piece is."""
        known = self._suspects.setdefault(job, set())
        if not known.issuperset(suspects := (source_route.origin, *source_route.avoid)):
            known.update(suspects)
            self._host.disk.put(_SUSPECTS, job, " ".join(sorted(known)).encode(), b"")

    def forget_gone(self) -> None:
        for job in [job for job in self._suspects if job not in self._store.jobs]:
            del self._suspects[job]
            self._host.disk.delete(_SUSPECTS, job)
        self._named = {(job, by) for job, by in self._named if by in self._store.jobs}

    def notice_no_room(self, job: str, size_mb: float) -> None:
        """Log that `job` has found no room for `size_mb`, if there would be some without what has overstayed."""
        store, name = self._store, self._host.name
        takers = {by: about for by in store.jobs if by != job and (about := self._causes(by))}
        taken_mb = sum(map(store.size_mb, takers))
        if store.used_mb - taken_mb + size_mb <= self._fleet.capabilities[name].storage_mb:
            for by, about in takers.items():
                if (job, by) not in self._named:
                    self._named.add((job, by))
                    self._host.log(RoomTaken(sorted(about), [job], store=name, by=by))

    def _causes(self, job: str) -> set[str]:
        """Return the nodes whose faults may keep the job's data here."""
        host, about = self._host, self._suspects.get(job, set()).copy()
        assignment = self._assignments.get(job) or Assignment(host.now())
        about.update(node for detour in assignment.detours.values() for node in detour.about)
        about.update([host.name] if job in self._store.found_mb() else ())
        about.update(assignment.command.blamed if assignment.command else ())
        due_s = assignment.command.delivery_s if assignment.command else assignment.since_s
        overdue_s = due_s + self._fleet.policy.transfers.vacate_s
        if assignment.detours or host.now() > overdue_s:
            about.update([host.name], self._partners(job, assignment))
        if host.now() > overdue_s:
            about.update(self._fleet.sites, self._carriers(due_s), self._carriers(overdue_s))
        return about

    def _partners(self, job: str, assignment: Assignment) -> set[str]:
        """Return the nodes from which the job's data here has come, or to which it goes."""
        transfers = assignment.command.transfers if assignment.command else ()
        nodes = {hop.to for transfer in transfers for hop in transfer.route}
        for held in self._store.of_job(job):
            nodes.update([held.other_holder], (way.origin for way in held.source_routes))
        return nodes & self._fleet.index.keys()

    def _carriers(self, sent_s: float) -> list[str]:
        """Return the nodes that bring this satellite word which leaves the ground at `sent_s`."""
        way = self._router.to_satellite(self._host.name, sent_s)
        return [way.station, *(hop.to for hop in way.route)] if way else []
