"""A satellite: carries orders out, and tells the ground how it stands.

An attempt runs at most once, whatever happens to the disk. Within one incarnation the satellite remembers what
it has run. Across incarnations it refuses any attempt that was first planned before it started, since an
earlier incarnation may have run that one.
"""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from overfly.dtn.agent import Agent
from overfly.dtn.custody import MAX_DETOURS
from overfly.dtn.signatures import Signer
from overfly.dtn.store import Held, cut
from overfly.imaging.imager import Imager
from overfly.model.bundles import Piece, SourceRoute
from overfly.model.fleet import GROUND, Fleet
from overfly.model.messages import (
    ON_TIME_S,
    Command,
    Detour,
    Holding,
    MissedContact,
    Report,
    Run,
    StepError,
    Telemetry,
)
from overfly.model.plan import Hop, Output, Task, Transfer
from overfly.model.ports import SatelliteHost
from overfly.orbits.contacts import ContactPlan
from overfly.satellite.assignment import Assignment
from overfly.satellite.eviction import evictable
from overfly.satellite.payload import Camera, Processor, Yield
from overfly.satellite.spool import Spool, clear_spools
from overfly.satellite.unit import Unit

SWEEP_S = 120
SWEEPS_PER_SCRUB = 4
REMIND_S = 1800
"""A job that has not been heard of for this long is reported again, in case word of its end was lost."""
CROWDED_REMIND_S = 200
"""The same in a crowded store, which cannot wait to hear what it may free."""
REMEMBER_END_S = 3 * 3600
SPARE_WITHIN_S = 3 * 3600
MAX_SINGLE_COPY_S = 3600
"""A piece that may be alone for longer gets a spare unasked: the ground may not know of it, or not get through."""
NEAR_GROUND_S = 600
"""A satellite whose control bundles take longer to get down does not wait for a repair, since its chances are few."""
ERROR_CHARACTERS = 300
GATHER_NEWS_S = 2
"""News that comes together leaves in one control bundle."""
REPEAT_ALARM_S = 6 * 3600

_ALARMS = "alarms"


class SatelliteCore(Agent):
    def __init__(self, host: SatelliteHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self._contacts = contacts
        self._signer = Signer(host, on_ground=False)
        imager = Imager(fleet)
        self._camera = Unit(host, Camera(host, fleet, imager, self))
        self._processor = Unit(host, Processor(host, fleet, self.store, imager, self))
        self._assignments: dict[str, Assignment] = {}
        self._ended_s: dict[str, float] = {}
        self._news: dict[str, None] = {}
        self._missed_contacts: list[MissedContact] = []
        self._writing = False
        self._damaged_s = float(host.disk.label(_ALARMS, "damaged") or "-inf")
        self._spooling: set[Output] = set()

    def start(self) -> None:
        super().start()
        clear_spools(self.host)
        for job in self.store.jobs:
            self.behind(job)
        if self.boot_s > 0:
            self._write_soon()
        self.custody.resume()
        self._sweep(0)

    def jobs(self) -> list[str]:
        return sorted({*self._assignments, *self.store.jobs})

    # Orders

    def read_control_bundle(self, body: bytes) -> None:
        if (telecommand := self._signer.open_telecommand(body)) is None:
            return
        for job in telecommand.ended:
            self._end(job)
        if telecommand.command is not None:
            self._take(telecommand.command)
        elif telecommand.unneeded:
            self._free(telecommand.unneeded)
            self._tell(telecommand.unneeded[0].job)
        elif telecommand.spare:
            self._spare(telecommand.spare)
        elif not telecommand.ended:
            self._write_soon()

    def _take(self, command: Command) -> None:
        if not self.wants(command.job):
            return
        assignment = self._assignment(command.job)
        self._tell(command.job)
        if assignment.command is not None and assignment.command.revision >= command.revision:
            return
        self.host.log("ordered", job=command.job, revision=command.revision)
        assignment.command = command
        self.custody.suspect(command.blamed)
        assignment.dropped.update(task.output for task in command.tasks if task.issued_s < self.boot_s)
        assignment.expect(s for s in command.transfers if s.issued_s >= self.boot_s)
        wanted = {(s.output, i, s.route) for s in command.transfers for i in s.pieces}
        self.custody.recall(
            command.job, lambda h, w: not w.detours and (h.piece.output, h.piece.index, w.route) not in wanted
        )
        self._assign(command.job, assignment.to_run())
        self._ship(assignment, *assignment.to_ship)

    def _assign(self, job: str, tasks: list[Task]) -> None:
        self._camera.assign(job, [task for task in tasks if task.target is not None])
        self._processor.assign(job, [task for task in tasks if task.target is None])

    def _end(self, job: str) -> None:
        self._ended_s[job] = self.host.now()
        self._assignments.pop(job, None)
        self._news.pop(job, None)
        self._assign(job, [])
        self.custody.forget(job)
        self.store.release(self.store.of_job(job))

    def _assignment(self, job: str) -> Assignment:
        if job not in self._assignments:
            self._assignments[job] = Assignment(self.host.now())
        return self._assignments[job]

    # Tasks

    def is_product(self, task: Task) -> bool:
        return task.output.step == self._command_of(task).product

    def made(self, task: Task, data: Yield, lineage: dict[str, int], event: str, **fields: object) -> None:
        output = task.output
        if not self.make_room(output.job, task.size_mb, task):
            self.drop(task, "store_full")
            return
        self.host.log(event, job=output.job, step=output.step, attempt=output.attempt, **fields)
        assignment = self._assignments[output.job]
        assignment.made[output] = self.host.now()
        # Before the slow work, or each capture of a row would be that much later than the last.
        self._camera.advance()
        count = self.fleet.artifact(task.size_mb).piece_count
        lineage = {**lineage, output.step: output.attempt}
        expires_s = self._command_of(task).expires_s
        if isinstance(data, Spool):
            self._await_spool(task, data, Piece(output, 0, count, task.size_mb, lineage, 0, expires_s))
        else:
            self.store.add(cut(output, data, count, task.size_mb, lineage, expires_s))
            self._stored(task, assignment)

    def _await_spool(self, task: Task, spool: Spool, label: Piece) -> None:
        """A slow host is still writing when the capture ends. Until it is done, reports say that it runs on."""
        output, assignment = task.output, self._assignments[task.output.job]

        def written() -> None:
            self._spooling.discard(output)
            if self._assignments.get(output.job) is not assignment:
                spool.discard()
                return
            pieces = enumerate(spool.crcs.items())
            self.store.add_spools({key: replace(label, index=i, crc32c=crc) for i, (key, crc) in pieces})
            assignment.made[output] = self.host.now()
            self._stored(task, assignment)

        if not spool.done:
            self.host.log("failure", kind="overrun", about=[self.host.name], jobs=[output.job])
        self._spooling.add(output)
        spool.keep(written)

    def is_capturing(self, task: Task) -> bool:
        return self._camera.running is not None and self._camera.running.task is task

    def _stored(self, task: Task, assignment: Assignment) -> None:
        output = task.output
        if (self._processor if task.target is None else self._camera).is_idle_for(output.job):
            self._tell(output.job)
        self._ship(assignment, output)
        self._processor.advance()

    def drop(self, task: Task, kind: str, detail: str = "") -> None:
        job = task.output.job
        self.host.log(
            "failure", kind=kind, about=[self.host.name], jobs=[job], step=task.output.step, detail=detail
        )
        self._assignments[job].dropped.add(task.output)
        for unit in (self._camera, self._processor):
            unit.pending.pop(task.output, None)
        self.behind(job)

    def failed(self, task: Task, why: str) -> None:
        self._assignments[task.output.job].errors.append(StepError(task.output, why[:ERROR_CHARACTERS]))
        self.drop(task, "operation_failed", why)

    def _command_of(self, task: Task) -> Command:
        command = self._assignments[task.output.job].command
        assert command is not None
        return command

    # The store

    def make_room(self, job: str, size_mb: float, ending: Task | None = None) -> bool:
        most_mb = self.fleet.satellite.storage_mb - size_mb
        if self.store.used_mb > most_mb:
            outputs = dict.fromkeys(evictable(self._assignments, self.store, self.custody, job, ending))
            sizes_mb = {
                o: sum(h.piece.size_mb for h in self.store.pieces(o).values())
                for o in outputs
                if not self._is_being_read(o)
            }
            if self.store.used_mb - sum(sizes_mb.values()) <= most_mb:
                for output, held_mb in sizes_mb.items():
                    if held_mb and self.store.used_mb > most_mb:
                        self._free([output])
                        self._tell(output.job)
        return self.store.used_mb <= most_mb

    def _free(self, outputs: Iterable[Output]) -> None:
        for output in outputs:
            if not self._is_being_read(output):
                self.store.release(self.store.pieces(output).values())

    def _is_being_read(self, output: Output) -> bool:
        running = self._processor.running
        return running is not None and output in running.task.inputs

    def _is_crowded(self) -> bool:
        """Whether the tasks to come may not fit, unless something is freed first."""
        coming_mb = sum(task.size_mb for a in self._assignments.values() for task in a.to_run())
        bookable_mb = self.fleet.satellite.storage_mb * (1 - self.fleet.settings.spare_storage_share)
        return self.store.used_mb + coming_mb > bookable_mb

    # Pieces

    def _ship(self, assignment: Assignment, *outputs: Output) -> None:
        consignments: list[tuple[Held, SourceRoute]] = []
        for output in outputs:
            if output in assignment.to_ship and (resting := self.store.resting(output)):
                here = self.store.pieces(output)
                for transfer in assignment.launch(output, resting):
                    consignments += [(here[i], self._source_route(transfer)) for i in transfer.pieces]
        if consignments:
            self.custody.send(consignments)

    def _source_route(self, transfer: Transfer) -> SourceRoute:
        destination = GROUND if self.fleet.is_station(transfer.destination) else transfer.destination
        return SourceRoute(self.host.name, destination, transfer.route, transfer.needed_s, transfer.issued_s)

    def _spare(self, holdings: tuple[Holding, ...]) -> None:
        waiting = [
            held
            for holding in holdings
            # What was made here and never shipped has had no second copy to lose.
            if self.custody.has_copied(holding.output) or holding.output not in self._made(holding.output.job)
            for i, held in self.store.pieces(holding.output).items()
            if i in holding.pieces and held.resting and not any(w.spare for w in held.source_routes)
        ]
        self._leave_spares(waiting)

    def _forsaken(self) -> list[Held]:
        """Pieces whose anchor is silent. They are left to a repair for a while, if the ground is near."""
        now_s = self.host.now()
        if not (forsaken := self.custody.forsaken(now_s)):
            return []
        down = self.links.find(GROUND, now_s, 0.0, ())
        is_near = down is not None and down[-1].end_s <= now_s + NEAR_GROUND_S
        return self.custody.forsaken(now_s - MAX_SINGLE_COPY_S) if is_near else forsaken

    def _leave_spares(self, waiting: list[Held]) -> None:
        """Over the next contacts, each half filled. The ground asks again if no copy is reported."""
        now_s, name = self.host.now(), self.host.name
        for contact in self._contacts.of(name, now_s, now_s + SPARE_WITHIN_S):
            peer, opens_s = contact.peer, contact.start_s
            if self.fleet.is_station(peer) or self.links.is_still_unreachable(peer, now_s - SPARE_WITHIN_S):
                continue
            room_mb = contact.out_mbps / 8 * (contact.end_s - max(opens_s, now_s)) / 2
            route = (Hop(peer, opens_s, opens_s, contact.end_s),)
            source_route = SourceRoute(name, peer, route, contact.end_s, now_s, MAX_DETOURS, spare=True)
            while waiting and (room_mb := room_mb - waiting[-1].piece.size_mb) >= 0:
                self.custody.send([(waiting.pop(), source_route)])

    def _made(self, job: str) -> Collection[Output]:
        return self._assignments[job].made if job in self._assignments else ()

    def wants(self, job: str) -> bool:
        return job not in self._ended_s

    def arrived(self, held: Held) -> None:
        self._ship(self._assignment(held.piece.output.job), held.piece.output)
        self._processor.advance()

    def saved(self, output: Output) -> None:
        assignment = self._assignment(output.job)
        assignment.saved.add(output)
        self._free(assignment.unneeded())
        if output.attempt > 1 or assignment.is_off_plan:
            self._tell(output.job)

    def detoured(self, detour: Detour) -> None:
        job = detour.output.job
        self._assignment(job).detours[detour.key] = detour
        self.behind(job)

    def corrupted(self, held: Held) -> None:
        if self._is_being_read(held.piece.output):
            self._processor.interrupt()
        if not held.resting:
            piece, now_s = held.piece, self.host.now()
            for source_route in held.source_routes:
                self.detoured(
                    Detour(
                        piece.output,
                        piece.index,
                        source_route.destination,
                        source_route.issued_s,
                        now_s,
                        None,
                        (self.host.name,),
                    )
                )
        self.behind(held.piece.output.job)

    # Word to the ground

    def report_missed_contact(self, silence: MissedContact) -> None:
        self._missed_contacts.append(silence)
        self._write_soon()

    def report_damage(self, reason: str) -> None:
        super().report_damage(reason)
        self._damaged_s = self.host.now()
        self.host.disk.put(_ALARMS, "damaged", str(self._damaged_s).encode(), b"")
        self._write_soon()

    def behind(self, job: str) -> None:
        self._assignment(job).troubled = True
        self._tell(job)

    def _tell(self, job: str) -> None:
        self._news[job] = None
        self._write_soon()

    def _write_soon(self) -> None:
        if not self._writing:
            self._writing = True
            self.host.at(self.host.now() + GATHER_NEWS_S, self._write)

    def _write(self) -> None:
        overdue = self._overdue()
        reports = tuple(self._report(job, overdue=job in overdue) for job in self._news)
        telemetry = Telemetry(
            self.host.name,
            self.boot_s,
            self.host.now(),
            reports,
            tuple(self._missed_contacts),
            self._damaged_s if self.host.now() < self._damaged_s + REPEAT_ALARM_S else None,
            self._is_crowded(),
        )
        self._writing, self._news, self._missed_contacts = False, {}, []
        self.forwarder.send(GROUND, self._signer.sign(self.host.name, telemetry))

    def _report(self, job: str, *, overdue: bool) -> Report:
        assignment = self._assignment(job)
        assignment.mentioned_s = self.host.now()
        soon_s = self.host.now() + ON_TIME_S
        runs = [Run(o, soon_s if o in self._spooling else end_s) for o, end_s in assignment.made.items()]
        runs += self._camera.runs(job) + self._processor.runs(job)
        return Report(
            job,
            revision=assignment.command.revision if assignment.command else 0,
            on_plan=not (assignment.troubled or assignment.dropped or overdue),
            held=self.store.holdings(job),
            runs=tuple(runs),
            saved=tuple(sorted(assignment.saved)),
            dropped=tuple(sorted(assignment.dropped)),
            detours=tuple(assignment.detours.values()),
            errors=tuple(assignment.errors),
        )

    def _overdue(self) -> set[str]:
        """The jobs with a step or a transfer that has missed its slot."""
        now_s = self.host.now()
        unshipped = {job for job, a in self._assignments.items() if now_s > a.ship_by_s + ON_TIME_S}
        return unshipped | self._processor.late_jobs()

    def _sweep(self, count: int) -> None:
        """Whatever a lost control bundle or a sleep has left undone is picked up here."""
        now_s = self.host.now()
        self.host.at(now_s + SWEEP_S, lambda: self._sweep(count + 1))
        if count % SWEEPS_PER_SCRUB == 0:
            self.store.scrub()
            self._ended_s = {job: s for job, s in self._ended_s.items() if now_s - s < REMEMBER_END_S}
        overdue = self._overdue()
        remind_s = CROWDED_REMIND_S if self._is_crowded() else REMIND_S
        for job in self.jobs():
            assignment = self._assignment(job)
            dated = assignment.command or next((held.piece for held in self.store.of_job(job)), None)
            if dated is None and job not in self._news:
                del self._assignments[job]
                self.custody.forget(job)
            elif dated is not None and now_s > dated.expires_s:
                self._end(job)
            elif now_s - assignment.mentioned_s > remind_s or job in overdue:
                self._tell(job)
        if orphans := self._forsaken() + self.custody.adopt(now_s + MAX_SINGLE_COPY_S):
            self._leave_spares(orphans)
        self.forwarder.review()
        self.custody.review()
        self._processor.advance()
