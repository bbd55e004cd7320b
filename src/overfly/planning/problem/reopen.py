"""Cancels the tasks and transfers of a plan that a new command can still stop, so that they can be planned afresh.

Planning them again can find a better schedule than was possible when the plan was made: a satellite may have come
back into service, or rerouted data may have arrived early.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Copy, Output, Plan, Progress, Transfer
from overfly.model.messaging.messages import ON_TIME_S
from overfly.planning.problem.problem import Problem


def deliveries(fleet: Fleet, transfers: Iterable[Transfer]) -> set[tuple[Output, str, int]]:
    """Return each piece that `transfers` leave somewhere, as its output, that address and its number."""
    return {(t.output, address, p) for t in transfers for address in t.arrivals_s(fleet) for p in t.pieces}


def reopen(problem: Problem, progress: Progress) -> Progress:
    """Return `progress` without the tasks and transfers that a new command can cancel before they start."""

    def is_in_time(node: str, start_s: float) -> bool:
        index = problem.fleet.index[node]
        return bool(problem.usable[index] and problem.commanded_s[index] <= start_s)

    recalled: set[Output] = set()
    for task in progress.plan.tasks:
        can_wait = is_in_time(task.node, task.start_s) or not recalled.isdisjoint(task.inputs)
        if can_wait and task.output.step not in progress.begun:
            recalled.add(task.output)
    dropped: set[Transfer] = set()
    # A step or a transfer that can no longer be stopped still needs the transfers that supply it.
    going_ahead = (
        task
        for task in progress.plan.tasks
        if task.output.step in progress.sound and task.output not in recalled
    )
    awaited = {(source, task.node) for task in going_ahead for source in task.inputs}
    for transfer in sorted(progress.transfers, key=lambda transfer: -transfer.route[0].start_s):
        is_awaited = any((transfer.output, node) in awaited for node in transfer.arrivals_s(problem.fleet))
        can_wait = not is_awaited and is_in_time(transfer.source, transfer.route[0].start_s)
        if transfer.output in recalled or can_wait:
            dropped.add(transfer)
        else:
            awaited.add((transfer.output, transfer.source))
    kept = [transfer for transfer in progress.transfers if transfer not in dropped]
    unsent = deliveries(problem.fleet, dropped) - deliveries(problem.fleet, kept)
    copies = []
    for copy in progress.copies:
        is_there = copy.ready_s <= problem.now_s
        pieces = tuple(p for p in copy.pieces if is_there or (copy.output, copy.node, p) not in unsent)
        if pieces and (is_there or copy.output not in recalled):
            copies.append(Copy(copy.output, pieces, copy.node, copy.ready_s))
    steps = progress.sound.intersection(output.step for output in recalled)
    sound, waiting = progress.sound - steps, progress.waiting | steps
    return replace(progress, sound=sound, waiting=waiting, transfers=tuple(kept), copies=tuple(copies))


def repeats_a_guess(progress: Progress, plan: Plan) -> bool:
    """Return whether `plan` has a step that is behind, even after a repair, end sooner than its node has said it can.

    The ledger does not show what a processor has yet to catch up with, so such a slot only looks free.
    """
    old = {task.output: task for task in progress.plan.tasks} if progress.plan.is_repaired else {}
    late_ends_s = {
        (task.output.step, task.node): copy.ready_s
        for copy in progress.copies
        if (task := old.get(copy.output)) and copy.node == task.node and task.output.step in progress.sound
        if task.output.step not in progress.begun and copy.ready_s > task.end_s + ON_TIME_S
    }
    return any(
        task.end_s + ON_TIME_S < late_ends_s.get((task.output.step, task.node), 0) for task in plan.tasks
    )


def without_steps(progress: Progress, steps: set[str]) -> Progress:
    """Return `progress` without `steps`, which have not begun, and without all that would have come of them."""
    recalled: set[Output] = set()
    for task in progress.plan.tasks:
        if task.output.step in steps or not recalled.isdisjoint(task.inputs):
            recalled.add(task.output)
    steps = {output.step for output in recalled}
    return replace(
        progress,
        sound=progress.sound - steps,
        waiting=progress.waiting | steps,
        transfers=tuple(transfer for transfer in progress.transfers if transfer.output not in recalled),
        copies=tuple(copy for copy in progress.copies if copy.output not in recalled),
    )
