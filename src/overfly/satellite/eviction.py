"""Chooses what a full store evicts, so that a job that is on plan gets the room that it has reserved.

After a fault, the jobs that it set back keep their intermediate outputs for longer than they reserved. The job that
reserved the room next had no part in the fault, and must not suffer for it.

Nothing is evicted that has had two holders and is still needed, so the promise about saved data holds. Outputs are
evicted in this order:

1. Outputs whose readers are all saved. They are no longer needed.
2. Outputs that never left this satellite and whose readers have all run here. They would be of use only if a later
   output turned out to be corrupt.
3. Other outputs that never left this satellite, of jobs that are already off plan. Ground control has them made
   again.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping

from overfly.dtn.custody import Custody
from overfly.dtn.hold_ups import log_hold_up
from overfly.dtn.store import Store
from overfly.model.events.failures import LargeOutput
from overfly.model.jobs.plan import Output, Task
from overfly.model.ports import Host
from overfly.satellite.assignment import Assignment


class Eviction:
    def __init__(
        self,
        host: Host,
        custody: Custody,
        store: Store,
        assignments: Mapping[str, Assignment],
        is_being_read: Callable[[Output], bool],
        report: Callable[[str], None],
    ) -> None:
        """`report` is called with each job that has lost an output."""
        self._host, self._custody, self._store = host, custody, store
        self._assignments, self._is_being_read, self._report = assignments, is_being_read, report

    def make_room(self, job: str, size_mb: float, ending: Task | None) -> bool:
        """Return whether the store has `size_mb` free for `job`, after evicting outputs if that frees enough.

        `ending` is the task that has just finished and needs the room, if there is one. If an output here is larger
        than was booked, it is logged as holding up the jobs that go without.
        """
        self._custody.spare_storage.give_way(size_mb)
        store, max_used_mb = self._store, self._custody.spare_storage.store_mb - size_mb
        if store.used_mb <= max_used_mb:
            return True
        oversize = next((held.piece.output for held in store.everything() if held.piece.is_oversize), None)
        sizes_mb = {
            output: sum(held.piece.size_mb for held in store.pieces(output).values())
            for output in self._evictable(job, ending)
            if not self._is_being_read(output)
        }
        if store.used_mb - sum(sizes_mb.values()) <= max_used_mb:
            for output, held_mb in sizes_mb.items():
                if held_mb and store.used_mb > max_used_mb:
                    self.free([output])
                    self._report(output.job)
        if oversize and store.used_mb > max_used_mb:
            log_hold_up(self._host.log, LargeOutput, [self._host.name], [job], oversize)
        return store.used_mb <= max_used_mb

    def free(self, outputs: Iterable[Output]) -> None:
        for output in outputs:
            if not self._is_being_read(output):
                self._store.release(self._store.pieces(output).values())

    def is_only_here(self, output: Output, assignment: Assignment) -> bool:
        """Return whether `output` has never left, and no spare of it has been sent or is waiting to be."""
        return (
            assignment.has_never_left(output)
            and not self._custody.copies.has_copied(output)
            and not any(held.source_routes for held in self._store.pieces(output).values())
        )

    def _evictable(self, job: str, ending: Task | None) -> Iterator[Output]:
        """Yield the outputs that may be evicted to make room for `job`, in the order in which to evict them."""
        assignments = self._assignments
        only_here = [
            (assignment, output)
            for assignment in assignments.values()
            for output in assignment.made
            if self.is_only_here(output, assignment)
        ]
        for assignment in assignments.values():
            yield from assignment.unneeded_inputs()
        yield from (output for assignment, output in only_here if assignment.is_used_up(output, ending))
        if job not in assignments or not assignments[job].is_off_plan:
            yield from (output for assignment, output in only_here if assignment.is_off_plan)
