"""Names the nodes behind the *breaks* in a job's plan, which are the places where its timetable has failed.

Ground control often cannot tell which node has failed. It then names every node that the broken part depended on, as
far back as telemetry has not shown that part to have worked.
"""

from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.estimation.timetable import (
    Break,
    MissedSlot,
    MissingInputs,
    NeverCame,
    NodeFailed,
    Timetable,
    Unconfirmed,
)
from overfly.model.jobs.plan import Output, Task, Transfer


def blamed_for(timetable: Timetable, telemetry: JobTelemetry) -> set[str]:
    """Return the nodes that may have caused any of the timetable's breaks."""
    blamed, pending, traced = set[str](), list(timetable.breaks), set[Output]()
    tasks = {task.output: task for task in timetable.plan.tasks} if pending else {}
    while pending:
        match pending.pop():
            case NodeFailed(node):
                blamed.add(node)
            case MissedSlot(task) if timetable.has_inputs(task):
                blamed |= _command_carriers(task, telemetry)
            case NeverCame(transfer):
                blamed |= carriers(transfer)
                pending.append(Unconfirmed(transfer.output))
            case MissingInputs(task) if timetable.has_inputs(task):
                pending += _unreported_inputs(task, timetable, telemetry)
            case Unconfirmed(output) if output not in telemetry.made and output not in traced:
                traced.add(output)
                task = tasks[output]
                pending += NodeFailed(task.node), MissingInputs(task)
                pending += [] if task.node in telemetry.satellites else [MissedSlot(task)]
    return blamed


def _unreported_inputs(task: Task, timetable: Timetable, telemetry: JobTelemetry) -> list[Break]:
    """Return a break for each input that the timetable has brought to a task, but that its node has not reported."""
    pieces = telemetry.holders.pieces
    sources = {source for source in task.inputs if len(pieces(task.node, source)) < timetable.counts[source]}
    ways = (t for t in timetable.transfers if t.output in sources and t.destination == task.node)
    return [*map(NeverCame, ways), *map(Unconfirmed, sources)]


def _command_carriers(task: Task, telemetry: JobTelemetry) -> set[str]:
    nodes = set(telemetry.inherited_paths.get(task.node, ()))
    for revision in (task.output.attempt, telemetry.rebooked_in.get(task.output, 0)):
        nodes.update(telemetry.command_paths.get(revision, {}).get(task.node, ()))
    return nodes


def carriers(transfer: Transfer) -> set[str]:
    return {transfer.source, *(hop.to for hop in transfer.route)}
