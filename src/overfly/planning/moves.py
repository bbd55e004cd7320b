"""Plans an exchange, in which an urgent job takes the slots of routine jobs' steps that have not begun.

The urgent job is planned as if the cameras and processors were free of every step that may be moved. A planner worker
knows only the reservations of other jobs, so it answers with the jobs that are in the way, and ground control asks
again with their plans. The worker takes the slots, and plans the displaced steps again with the search that repairs
plans. A job that cannot make way keeps its slots, and the urgent job is planned around it.

A job that has a plan already moves only a few, if that is worth it (`bargains.py`). Any other may move more.
Jobs whose commands are still held back are planned again from nothing, also among themselves: see `waiting.py`.

A job makes way only if all of these hold:

- every satellite whose work changes can be told so early that a command which is lost can be sent again in time;
- it still meets the deadline in its request, which keeps a margin;
- a capture that is put off could still be taken again before dusk, or before its window closes;
- its data needs no storage that other jobs have reserved.

The urgent job itself may give up work at shorter notice. It then counts as repaired, since it may leave data behind.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack

import numpy as np
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.plan import (
    NO_GAIN,
    InTheWay,
    LostPlan,
    Movable,
    Plan,
    PlanRequest,
    Progress,
    Proposal,
    Reservations,
)
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.planning.bargains import Bargains
from overfly.planning.patience import Patience
from overfly.planning.planner import Planner
from overfly.planning.problem.prices import FIRST_LATENCY_S
from overfly.planning.problem.reopen import without_steps
from overfly.planning.standings import keeps_time_to_retake
from overfly.planning.waiting import is_better, is_waiting
from overfly.resources import timelines as tl
from overfly.resources.exposures import exposure_of, shares_in

_STEPS = (tl.CAPTURE, tl.COMPUTE)


class Proposer:
    """Answers a planner worker's requests: with a `Planner`'s plan, or with one that moves other jobs."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self._fleet, self._policy = fleet, fleet.policy.moves
        self._notice_s = self._policy.notice_s + fleet.settings.command_guard_s
        self.almanac = Almanac()
        self._contacts = contacts.following(self.almanac)
        self._forecast: CloudForecast | None = None
        self.discard_damaged_contacts = contacts.discard_damaged
        self._fit()

    def _fit(self) -> None:
        fleet, contacts = self._fleet, self._contacts
        self._planner, self._router = Planner(fleet, contacts), Router(fleet, contacts)
        self.ledger = self._planner.ledger
        self._patience = Patience(fleet, self._planner.sky, self.ledger)
        self.foresee(self._forecast)

    def prepare(self, now_s: float) -> None:
        self._planner.prepare(now_s)

    def foresee(self, forecast: CloudForecast | None) -> None:
        self._forecast = forecast
        self._planner.weather.take(forecast)

    def follow(self, versions: Sequence[FleetVersion]) -> None:
        """Plan by these versions. Other nodes or hardware come only with a new term, while the ledger is empty."""
        self.almanac.set(versions)
        if (roster := self.almanac.roster(self._fleet)).capabilities != self._fleet.capabilities:
            self._fleet = roster
            self._fit()

    def propose(self, request: PlanRequest) -> Proposal:
        """Plan the job in `request`, and any jobs that make way for it. The ledger is left as it was."""
        if request.supposed is None:
            return self._propose(request)
        with self.ledger.covering(request.present_s, request.now_s), self.ledger.supposing(request.supposed):
            return self._propose(request)

    def _propose(self, request: PlanRequest) -> Proposal:
        match request.moves:
            case Movable(slack_s):
                return self._survey(request, slack_s)
            case InTheWay() as in_the_way:
                return (self._choose if in_the_way.is_choice else self._with_moves)(request, in_the_way)
        if request.regroup is not None:
            return self._regroup((request, *request.regroup))
        answer = self._plan(request)
        if isinstance(answer, Refusal) and request.progress is None and request.supposed is None:
            answer = self._planner.with_offer(request, answer)
            answer = self._planner.with_patient_offer(self._patience.put_off, request, answer)
        return Proposal.of(answer)

    def _regroup(self, requests: tuple[PlanRequest, ...]) -> Proposal:
        """Free all that these waiting jobs have, and plan them in turn. Return their plans, if those are better."""
        olds = [request.progress.plan for request in requests if request.progress]
        if not all(is_waiting(old, self._policy, requests[0].now_s) for old in olds):
            return NO_GAIN
        plans = []
        with ExitStack() as trials:
            trials.enter_context(self.ledger.supposing([Reservations(old.job) for old in olds]))
            for request in requests:
                if isinstance(plan := self._replan(replace(request, aim="improve")), Refusal):
                    return NO_GAIN
                trials.enter_context(self.ledger.supposing([plan.reservations]))
                plans.append(plan)
        if not is_better(requests, plans, self._policy, lambda: self._is_crowded(requests[0], plans[0])):
            return NO_GAIN
        return self._if_it_fits(requests[0], *plans)

    def _is_crowded(self, request: PlanRequest, plan: Plan) -> bool:
        """Return whether other jobs have much of the camera time over a job's place, until `plan` has its captures."""
        capture = next(step for step in request.job.steps if step.op == CAPTURE)
        span_s = max(request.now_s, request.start_s), plan.captured_s
        [seen] = self._planner.sky.access_windows_of([capture], *span_s)
        satellites, start_s, end_s = np.array([seen.satellite, seen.start_s, seen.end_s], np.int64)
        with self.ledger.supposing([Reservations(plan.job)]), self.ledger.covering(request.now_s, span_s[1]):
            reserved_s, _ = self.ledger.camera_time_s(satellites, start_s, end_s, 0)
        return reserved_s > self._fleet.policy.admission.camera_loads[0] * int((end_s - start_s).sum())

    def _plan(self, request: PlanRequest) -> Plan | Refusal:
        later = self._patience.put_off(request)
        if later and isinstance(plan := self._planner.plan(later), Plan):
            return plan
        return self._planner.plan(request)

    def _replan(self, request: PlanRequest) -> Plan | Refusal:
        """Plan one job of an exchange. If its old plan works, the new one takes no chances that only a repair may."""
        if request.progress is None or request.aim == "deliver":
            return self._planner.plan(request)
        new = self._replace(request, old := request.progress.plan)
        is_risky = isinstance(new, Plan) and not keeps_time_to_retake(self._fleet, request.job, old, new)
        return Refusal(Obstacle.NOTHING_SOONER) if is_risky else new

    def _replace(self, request: PlanRequest, old: Plan) -> Plan | Refusal:
        if is_waiting(old, self._policy, request.now_s):
            with self.ledger.supposing([Reservations(old.job)]):
                return self._plan(replace(request, progress=None, era=old.era, revision=old.revision + 1))
        if isinstance(new := self._planner.plan(request), Refusal):
            return new
        is_repaired = old.is_repaired or not self._is_told_in_time(old, new, request.now_s)
        return replace(new, is_repaired=is_repaired, reservations=self._with_links(old, new, request.now_s))

    def _survey(self, request: PlanRequest, slack_s: dict[str, float]) -> Proposal:
        """Return the jobs that are worth asking to make way, or else a better plan that moves none, if there is one."""
        unaided_s = request.to_beat_s
        movable = sorted(slack_s, key=slack_s.__getitem__, reverse=True)
        if (best := self._plan_over(request, set(movable), unaided_s)) is None:
            return NO_GAIN
        if not (displaced := self._displaced_by(best)):
            return self._if_it_fits(request, best)
        if unaided_s < math.inf:
            most = sorted(displaced, key=lambda job: -displaced[job].total())[: self._policy.choices]
            return replace(
                NO_GAIN,
                in_the_way=tuple(most[: self._policy.max_jobs]),
                sketch=LostPlan.of(request.job, best),
            )
        plans = [best]
        # Where a job would be refused the fleet is full, and only those with the most slack may find other slots.
        if safer := self._plan_over(request, set(movable[: len(movable) // 3]), unaided_s):
            plans.append(safer)
        jobs = dict.fromkeys(job for plan in plans for job in self._displaced_by(plan))
        # If one of those cannot make way, the next choice is likely to be a slot beside it.
        for plan in plans:
            for row in self._steps(plan):
                beside = self.ledger.steps_on(row.resource, int(request.now_s), int(plan.delivery_s))
                jobs |= dict.fromkeys(step.owner for step in beside if step.owner in slack_s)
        return replace(NO_GAIN, in_the_way=tuple(jobs)[: self._policy.max_jobs])

    def _choose(self, request: PlanRequest, in_the_way: InTheWay) -> Proposal:
        """Return the best bargain among the jobs `in_the_way`, if there is one."""
        others, best = {other.job.key: other for other in in_the_way.requests}, NO_GAIN
        typical_s = self.ledger.demand.latency_s(request.now_s, FIRST_LATENCY_S)
        bargains = Bargains(self._policy, typical_s, request, in_the_way)
        for choice in bargains.choices(list(self._current_plans(in_the_way))):
            plan = self._plan_over(request, choice, in_the_way.unaided_s)
            if plan is None or not bargains.may_be_best(plan, self._displaced_by(plan)):
                continue
            answers = self._make_way(plan, others).values()
            moved = [answer for answer in answers if isinstance(answer, Plan)]
            proposal = self._if_it_fits(request, plan, *moved) if len(moved) == len(answers) else NO_GAIN
            if proposal.plan and bargains.offer(choice, plan, moved):
                best = proposal
        return best

    def _current_plans(self, in_the_way: InTheWay) -> dict[str, Plan]:
        plans = (other.progress.plan for other in in_the_way.requests if other.progress)
        return {plan.job: plan for plan in plans if self.ledger.held.get(plan.job) == plan.reservations}

    def _with_moves(self, request: PlanRequest, in_the_way: InTheWay) -> Proposal:
        """Return a plan that displaces some of the jobs `in_the_way`, with their new plans, if that gains enough."""
        others = {other.job.key: other for other in in_the_way.requests}
        movable = self._current_plans(in_the_way)
        for _ in range(self._policy.rounds):
            if (plan := self._plan_over(request, movable, in_the_way.unaided_s)) is None:
                break
            answers = self._make_way(plan, others)
            moved = tuple(answer for answer in answers.values() if isinstance(answer, Plan))
            if len(moved) == len(answers):
                return self._if_it_fits(request, plan, *moved)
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
        return NO_GAIN

    def _if_it_fits(self, request: PlanRequest, plan: Plan, *moved: Plan) -> Proposal:
        change = [new.reservations for new in (plan, *moved)]
        if request.aim == "improve" and self.ledger.would_overbook(change, request.now_s):
            return NO_GAIN
        return (
            Proposal(plan, moved=moved)
            if self.ledger.fits(change) and self._planner.limits.allow(change)
            else NO_GAIN
        )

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
            plan = self._replan(request)
        by_s = unaided_s - self._policy.min_gain_s
        return plan if isinstance(plan, Plan) and plan.delivery_s <= by_s else None

    def _steps(self, plan: Plan) -> Iterator[tl.Row]:
        """Yield the plan's reservations of processors, and of the cameras for exposures that it does not just join."""
        rows = self.ledger.unpack(plan.reservations)
        shares, holders = (
            shares_in(plan.reservations, rows, self.ledger.resources.ids),
            self.ledger.exposures.holders,
        )
        for row in tl.from_array(rows[np.isin(rows[:, tl.PURPOSE], _STEPS)]):
            aim = shares[exposure_of(row)].aim if row.purpose == tl.CAPTURE else None
            if aim is None or all(share.aim != aim for share in holders(row).values()):
                yield row

    def _displaced_by(self, plan: Plan) -> dict[str, Counter[int]]:
        """Return the jobs that lose a slot or a turn to `plan`, and the seconds lost, by position of the step."""
        displaced: dict[str, Counter[int]] = {}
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
                        lost_s = min(step.end_s, taken.end_s) - max(step.start_s, taken.start_s)
                        displaced.setdefault(step.owner, Counter())[step.step] += lost_s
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
        if isinstance(new := self._replan(request), Refusal):
            return new
        is_told = is_waiting(old, self._policy, request.now_s) or self._is_told_in_time(
            old, new, request.now_s
        )
        return new if is_told and not self.ledger.would_overbook([new.reservations], request.now_s) else None

    def _without(self, other: PlanRequest, positions: Collection[int]) -> Progress:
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
        return replace(
            new.reservations,
            packed=self.ledger.pack(new.job, np.concatenate((rows, tl.to_array(kept)))).packed,
        )


def _outside(row: tl.Row, others: list[tl.Row]) -> Iterator[tl.Row]:
    """Yield the parts of the reservation `row` that none of `others` overlaps."""
    from_s = row.start_s
    for other in sorted(o for o in others if o.resource == row.resource and o.start_s < row.end_s):
        if other.start_s > from_s:
            yield row._replace(start_s=from_s, end_s=other.start_s)
        from_s = max(from_s, other.end_s)
    if from_s < row.end_s:
        yield row._replace(start_s=from_s)
