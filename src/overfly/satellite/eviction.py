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

from collections.abc import Iterator, Mapping

from overfly.dtn.custody import Custody
from overfly.dtn.store import Store
from overfly.model.plan import Output, Task
from overfly.satellite.assignment import Assignment


def evictable(
    assignments: Mapping[str, Assignment], store: Store, custody: Custody, job: str, ending: Task | None
) -> Iterator[Output]:
    """Yield the outputs that may be evicted to make room for `job`, in the order in which to evict them.

    `ending` is the task that has just finished and needs the room, if there is one.
    """
    only_here = [
        (assignment, output)
        for assignment in assignments.values()
        for output in assignment.made
        if is_only_here(output, assignment, store, custody)
    ]
    for assignment in assignments.values():
        yield from assignment.unneeded_inputs()
    yield from (output for assignment, output in only_here if assignment.is_used_up(output, ending))
    if job not in assignments or not assignments[job].is_off_plan:
        yield from (output for assignment, output in only_here if assignment.is_off_plan)


def is_only_here(output: Output, assignment: Assignment, store: Store, custody: Custody) -> bool:
    """Return whether `output` has never left, and no spare of it has been sent or is waiting to be."""
    return (
        assignment.has_never_left(output)
        and not custody.copies.has_copied(output)
        and not any(held.source_routes for held in store.pieces(output).values())
    )
