"""Makes room for an urgent job by moving steps of routine jobs that have not begun and have slack.

An urgent job is first planned like any other. If that plan is slow, or there is none, it is planned again as if the
cameras and processors were free of every step that may be moved. A planner worker knows only the reservations of other
jobs, so it answers with the jobs that are in the way, and ground control asks again with their plans. The worker then
takes the slots, and plans the displaced steps again with the search that repairs plans. A job that cannot make way
keeps its slots, and the urgent job is planned around it.

A job makes way only if all of these hold:

- every satellite whose work changes can be told so early that a command which is lost can be sent again in time;
- it still meets the deadline in its request, which keeps a margin;
- its data needs no storage that other jobs have reserved.
"""

import math
from collections.abc import Collection, Iterator
from contextlib import ExitStack

import numpy as np
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.model.almanac import Almanac
from overfly.model.fleet import Fleet
from overfly.model.plan import InTheWay, Plan, PlanRequest, Progress, Proposal, Reservations
from overfly.model.refusals import Refusal
from overfly.planning.planner import Planner
from overfly.planning.problem.reopen import without_steps
from overfly.resources import timelines as tl

_STEPS = (tl.CAPTURE, tl.COMPUTE)


class Proposer:
    """Answers a planner worker's requests: with a `Planner`'s plan, or with one that moves other jobs."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self._fleet, self._policy = fleet, fleet.policy.moves
        self._notice_s = self._policy.notice_s + fleet.settings.command_guard_s
        self.almanac = Almanac()
        contacts = contacts.following(self.almanac)
        self._planner, self._router = Planner(fleet, contacts), Router(fleet, contacts)
        self.ledger = self._planner.ledger
        self.discard_damaged_contacts = contacts.discard_damaged

    def propose(self, request: PlanRequest) -> Proposal:
        """Plan the job in `request`, and any jobs that make way for it. The ledger is left as it was."""
        if isinstance(moves := request.moves, InTheWay):
            return self._with_moves(request, moves) or Proposal.of(self._planner.plan(request))
        unaided = Proposal.of(self._planner.plan(request))
        is_slow = unaided.delivery_s - request.start_s > self._policy.quick_s
        if is_slow and moves and moves.slack_s and self._policy.max_jobs:
            return replace(unaided, in_the_way=self._survey(request, moves.slack_s, unaided.delivery_s))
        return unaided

    def _survey(self, request: PlanRequest, slack_s: dict[str, float], unaided_s: float) -> tuple[str, ...]:
        """Return the jobs that are worth asking to make way, or none if moving them would gain too little."""
        movable = sorted(slack_s, key=slack_s.__getitem__, reverse=True)
        if (best := self._plan_over(request, set(movable), unaided_s)) is None:
            return ()
        plans = [best]
        # Where a job would be refused the fleet is full, and only those with the most slack may find other slots.
        if unaided_s == math.inf and (
            safer := self._plan_over(request, set(movable[: len(movable) // 3]), unaided_s)
        ):
            plans.append(safer)
        jobs = dict.fromkeys(job for plan in plans for job in self._displaced_by(plan))
        # If one of those cannot make way, the next choice is likely to be a slot beside it.
        for plan in plans:
            for row in self._steps(plan):
                beside = self.ledger.steps_on(row.resource, int(request.now_s), int(plan.delivery_s))
                jobs |= dict.fromkeys(step.owner for step in beside if step.owner in slack_s)
        return tuple(jobs)[: self._policy.max_jobs]

    def _with_moves(self, request: PlanRequest, in_the_way: InTheWay) -> Proposal | None:
        """Return a plan that displaces some of the jobs `in_the_way`, with their new plans, or None if none gains."""
        others = {
            other.job.key: replace(other, flight=request.flight, broken=other.broken | request.broken)
            for other in in_the_way.requests
        }
        current = (other.progress.plan for other in in_the_way.requests if other.progress)
        movable = {plan.job: plan for plan in current if self.ledger.held.get(plan.job) == plan.reservations}
        for _ in range(self._policy.rounds):
            if (plan := self._plan_over(request, movable, in_the_way.unaided_s)) is None:
                break
            answers = self._make_way(plan, others)
            moved = tuple(answer for answer in answers.values() if isinstance(answer, Plan))
            if len(moved) == len(answers):
                change = [new.reservations for new in (plan, *moved)]
                fits = self.ledger.fits(change) and self._planner.limits.allow(change)
                return Proposal(plan, moved=moved) if fits else None
            slack_s = {job: others[job].due_s - old.delivery_s for job, old in movable.items()}
            # If one job has found no other slots by its deadline, those with no more slack will hardly do better.
            too_little_s = max(
                (slack_s[job] for job, a in answers.items() if isinstance(a, Refusal)), default=0
            )
            movable = {
                job: old
                for job, old in movable.items()
                if slack_s[job] > too_little_s and answers.get(job, old)
            }
        return None

    def _plan_over(self, request: PlanRequest, movable: Collection[str], unaided_s: float) -> Plan | None:
        """Plan the job as if the steps of the `movable` jobs that a command can still stop were not reserved.

        Return None unless that is clearly sooner than `unaided_s`, when its plan without moves delivers.
        """
        told_s = self._router.from_ground(request.now_s, request.avoid).arrival_s + self._notice_s
        rows = self.ledger.steps_of(movable)
        rows = rows[rows[:, tl.START] >= told_s[self.ledger.resources.node[rows[:, tl.RESOURCE]]]]
        if not len(rows):
            return None
        with self.ledger.ignoring(rows):
            plan = self._planner.plan(request)
        by_s = unaided_s - self._policy.min_gain_s
        return plan if isinstance(plan, Plan) and plan.delivery_s <= by_s else None

    def _steps(self, plan: Plan) -> Iterator[tl.Row]:
        return (row for row in tl.from_array(self.ledger.unpack(plan.reservations)) if row.purpose in _STEPS)

    def _displaced_by(self, plan: Plan) -> dict[str, set[int]]:
        """Return, for each job in the way of `plan`, the positions of the steps that lose a slot or a turn to it."""
        displaced: dict[str, set[int]] = {}
        turns, held = self._planner.limits.turns, self.ledger.held.get(plan.job, Reservations(plan.job))
        # A capture that a repair keeps takes nothing new, whatever has happened around it since.
        kept = set(tl.from_array(self.ledger.unpack(held))) if turns else ()
        for row in self._steps(plan):
            for taken in (
                row,
                *(turns.in_the_way(row) if turns and row.purpose == tl.CAPTURE and row not in kept else ()),
            ):
                for step in self.ledger.steps_on(taken.resource, taken.start_s, taken.end_s):
                    if step.owner != plan.job:
                        displaced.setdefault(step.owner, set()).add(step.step)
        return displaced

    def _make_way(self, plan: Plan, others: dict[str, PlanRequest]) -> dict[str, Plan | Refusal | None]:
        """Plan each job that `plan` displaces again, around it. The answer is None where that would not be safe."""
        progresses = [self._without(others[job], steps) for job, steps in self._displaced_by(plan).items()]
        # The job with the longest latency has the first choice.
        progresses.sort(key=lambda progress: others[progress.plan.job].start_s - progress.plan.delivery_s)
        answers: dict[str, Plan | Refusal | None] = {}
        with ExitStack() as trials:
            left = [progress.plan.reservations for progress in progresses]
            trials.enter_context(self.ledger.supposing([*left, plan.reservations]))
            for progress in progresses:
                request = replace(others[progress.plan.job], progress=progress, aim="make_way")
                answer = answers[progress.plan.job] = self._move(request, progress.plan)
                if isinstance(answer, Plan):
                    trials.enter_context(self.ledger.supposing([answer.reservations]))
        return answers

    def _move(self, request: PlanRequest, old: Plan) -> Plan | Refusal | None:
        if isinstance(new := self._planner.plan(request), Refusal):
            return new
        new = replace(new, is_repaired=False, reservations=self._with_links(old, new, request.now_s))
        is_safe = self._is_told_in_time(old, new, request.now_s) and not self.ledger.would_overbook(
            [new.reservations], request.now_s
        )
        return new if is_safe else None

    def _without(self, other: PlanRequest, positions: set[int]) -> Progress:
        """Return the progress of the job in `other`, once the steps at `positions` have lost their slots."""
        assert other.progress is not None
        old = other.progress.plan
        rows = self.ledger.unpack(old.reservations)
        is_taken = np.isin(rows[:, tl.PURPOSE], _STEPS) & np.isin(rows[:, tl.STEP], list(positions))
        left = replace(old, reservations=self.ledger.pack(old.job, rows[~is_taken]))
        steps = {old.tasks[position].output.step for position in positions}
        return without_steps(replace(other.progress, plan=left), steps)

    def _is_told_in_time(self, old: Plan, new: Plan, now_s: float) -> bool:
        """Return whether every node hears of `new` before it would begin any work of `old` that `new` drops."""
        told_s = {node: way.route[-1].end_s + self._notice_s for node, way in new.command_routes.items()}
        told_s |= {station.name: now_s + self._notice_s for station in self._fleet.stations}
        dropped = [(task.node, task.start_s) for task in set(old.tasks).difference(new.tasks)]
        dropped += [
            (sent.source, sent.route[0].start_s) for sent in set(old.transfers).difference(new.transfers)
        ]
        return all(told_s.get(node, math.inf) <= start_s for node, start_s in dropped)

    def _with_links(self, old: Plan, new: Plan, now_s: float) -> Reservations:
        """Return the reservations of `new`, with the link time of `old` that it no longer uses.

        A satellite that misses word of the move sends its pieces as before, and must not delay those of a third job.
        """
        rows = self.ledger.unpack(new.reservations)
        used = tl.from_array(rows[rows[:, tl.PARTS] == 0])
        kept = [
            part
            for row in tl.from_array(self.ledger.unpack(old.reservations))
            if row.purpose in (tl.TRANSMIT, tl.LINE) and row.end_s > now_s
            for part in _outside(row, used)
        ]
        return self.ledger.pack(new.job, np.concatenate((rows, tl.to_array(kept))))


def _outside(row: tl.Row, others: list[tl.Row]) -> Iterator[tl.Row]:
    """Yield the parts of the reservation `row` that none of `others` overlaps."""
    from_s = row.start_s
    for other in sorted(o for o in others if o.resource == row.resource and o.start_s < row.end_s):
        if other.start_s > from_s:
            yield row._replace(start_s=from_s, end_s=other.start_s)
        from_s = max(from_s, other.end_s)
    if from_s < row.end_s:
        yield row._replace(start_s=from_s)
