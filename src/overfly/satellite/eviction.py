"""What a full store can give up, so that a job that is on plan gets the room that it has booked.

After a fault, the data of the jobs that it set back stays for longer than was booked. The job that booked the room
next had no part in the fault, and must not pay for it. Nothing here ever had two holders and is still needed, so the
promise about saved data is not touched. In the order in which they go:

1. Outputs whose every reader is saved. They are no longer needed.
2. Outputs that never left this satellite and whose every reader has run here. They would be of use only if a later
   output turned out corrupt.
3. Other outputs that never left this satellite, of jobs that are off plan already. Ground control has them made again.
"""

from collections.abc import Iterator, Mapping

from overfly.dtn.custody import Custody
from overfly.dtn.store import Store
from overfly.model.plan import Output, Task
from overfly.satellite.assignment import Assignment


def evictable(
    assignments: Mapping[str, Assignment], store: Store, custody: Custody, job: str, ending: Task | None
) -> Iterator[Output]:
    """For the sake of `job`, whose step `ending` has just read its inputs."""
    lone = [
        (assignment, output)
        for assignment in assignments.values()
        for output in assignment.made
        if not custody.has_copied(output) and all(s.output != output for s in assignment.launched)
        if not any(held.source_routes for held in store.pieces(output).values())
    ]
    for assignment in assignments.values():
        yield from assignment.unneeded_inputs()
    yield from (output for assignment, output in lone if assignment.is_used_up(output, ending))
    if job not in assignments or not assignments[job].is_off_plan:
        yield from (output for assignment, output in lone if assignment.is_off_plan)
