"""The copies that a repair may use at the relays of the old plan, which keep what they have passed on for a while.

The planner sees such a relay as one more holder. If the new plan reads a copy there or sends it from there, the command
makes the relay keep it, and it is an ordinary copy from then on. The others count as no second copy.
"""

import math
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from overfly.model.jobs.artifact import Artifact
from overfly.model.jobs.plan import Copy, Progress, Task, Transfer
from overfly.planning.problem.problem import Problem

_EARLY_S = 240
"""A relay's copy may be this much older than planned, since pieces go early over an idle link."""
_FRESH_S = 300
"""A transfer that was issued this shortly before it could be queued may not have been commanded by then."""


class Trail:
    """The relays' copies of the outputs in `inputs` that will be there when a new command arrives."""

    def __init__(self, problem: Problem, progress: Progress, inputs: Mapping[str, Artifact]) -> None:
        self._problem, self._inputs, self._copies = problem, inputs, list[Copy]()
        tasks, lasts_s = (
            {t.output: t for t in progress.plan.tasks},
            problem.policy.transfers.trail_s - _EARLY_S,
        )
        for transfer, copy in progress.trail if lasts_s > 0 else ():
            node, artifact = problem.fleet.index[copy.node], inputs.get(copy.output.step)
            is_in_reach = problem.usable[node] and problem.commanded_s[node] < copy.ready_s + lasts_s
            if artifact and is_in_reach and self._has_left(transfer, tasks[copy.output]):
                pieces = tuple(piece for piece in copy.pieces if node not in artifact.holders[piece])
                self._copies.append(Copy(copy.output, pieces, copy.node, max(copy.ready_s, problem.now_s)))

    def inputs(self) -> dict[str, Artifact]:
        """Return those of the inputs that have copies in the trail, with the relays among their holders."""
        held = {c.output.step: [dict(h) for h in self._inputs[c.output.step].holders] for c in self._copies}
        for copy in self._copies:
            for piece in copy.pieces:
                held[copy.output.step][piece][self._problem.fleet.index[copy.node]] = math.ceil(copy.ready_s)
        return {step: self._inputs[step].held_by(holders) for step, holders in held.items()}

    def used_by(self, tasks: Iterable[Task], transfers: Iterable[Transfer]) -> list[Copy]:
        """Return the copies that `tasks` read or `transfers` send."""
        read = {(source, task.node) for task in tasks for source in task.inputs}
        sent = {(t.output, t.source, piece) for t in transfers for piece in t.pieces}
        used = []
        for copy in self._copies:
            place = copy.output, copy.node
            if pieces := tuple(piece for piece in copy.pieces if place in read or (*place, piece) in sent):
                used.append(replace(copy, pieces=pieces))
        return used

    def _has_left(self, transfer: Transfer, maker: Task) -> bool:
        """Return whether `transfer` is surely in the radio before even a quick command could cancel it."""
        problem, source = self._problem, self._problem.fleet.index[transfer.source]
        queued_s = max(transfer.route[0].opens_s, maker.end_s)
        if transfer.issued_s > queued_s - _FRESH_S:
            queued_s = transfer.route[0].start_s
        soonest_s = problem.commanded_s[source] - 2 * problem.guards.command_s
        return bool(queued_s < problem.now_s or (problem.usable[source] and queued_s < soonest_s))
