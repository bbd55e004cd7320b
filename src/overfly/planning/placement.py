"""Chooses the joiner: ranks every satellite by estimate, books the best few on trial, and keeps the best.

A trial's score is its delivery plus tolls on its time on the air and on processors that others will want, so
that a job takes neither for a trivial gain. A job that will be quick anyway counts its tolls for more, and one
that will be slow gets more trials. Where no trunk is left to run, the ground itself is the joiner.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.model.job import Step
from overfly.planning.draft import Draft, Sketch, alike
from overfly.planning.overflights import Scene
from overfly.planning.search import EVERYWHERE
from overfly.planning.situation import NEAR_NODES, TUNED_FOR_SATELLITES, WIDE_NODES, Effort
from overfly.planning.strands import Scope, SurveyedScene
from overfly.planning.survey import LINKS, PASSES, come_down, run_trunk, spread
from overfly.planning.timeline import NEVER, Ints
from overfly.planning.work import Work

_SLACK_S = 900
"""A joiner that gathers this much later than the best is not expected to make up for it."""
_DOWN_SLACK_S = 600
_MOVING_S = 240
"""A repair moves the trunk only for a gain of more than this."""
_USUAL_DOWN_S = 300
SLOW_S = 2400
"""A first plan that expects a longer wait than this is worth more trials."""
RANKED = 24
"""The joiners whose way down is worked out."""
TRIALS = 8
TRIAL_EACH = 0.4
"""The most joiners that are booked on trial: a few, and more for each strand."""
DOUBT_S = 400
"""A trial can beat its estimate. So a wide search goes on to joiners whose estimate is this far behind the best."""


class Candidate(NamedTuple):
    score_s: float
    joiner: int
    gathered_s: int
    delivery_s: int


class Placement:
    def __init__(self, draft: Draft, work: Work, effort: Effort) -> None:
        self._draft, self._work, self._effort = draft, work, effort
        self._shape, self._ground = work.shape, draft.situation.ground
        self._trunk = list(work.trunk)
        self._stock = dict(work.stock)
        self._scenes: list[SurveyedScene] = []
        self._patience, self._breadth = 1.0, effort.breadth
        self._near = 1.0 if effort.thorough else min(1.0, TUNED_FOR_SATELLITES / self._ground) ** 0.25
        """A factor on how widely to look: a dense fleet has as much choice in a smaller neighbourhood."""

    def place(self, scenes: list[Scene], looks_s: int, gather_by_s: int) -> int | None:
        """Leaves the best placement in the draft, and returns its delivery."""
        draft = self._draft
        for tail in reversed(self._work.tails):
            if not self._place_tail(tail):
                self._trunk[:0] = tail
        reads = [name for step in self._trunk for name in step.inputs] or [self._shape.job.product]
        self._wanted = [name for name in dict.fromkeys(reads) if name in self._stock]
        self._wanted.sort(key=lambda name: max(min(holders.values()) for holders in self._stock[name]))
        self._from_s = draft.situation.now_s if self._wanted else min(scene.first_s for scene in scenes)
        self._old_joiner = self._work.old_nodes.get(self._trunk[-1].id, -1) if self._trunk else -1
        self._scenes = [SurveyedScene(draft, scene, self._effort) for scene in scenes]
        best: tuple[float, int, Sketch] | None = None
        mark = draft.mark()
        candidates = self._candidates(looks_s, gather_by_s)
        trials = self._breadth * int(self._near**2 * (TRIALS + TRIAL_EACH * len(self._work.strands)))
        doubt_s = DOUBT_S * self._near**2 if self._breadth > 1 else 0
        for candidate in candidates[:trials]:
            if best and candidate.score_s >= best[0] + doubt_s:
                break
            delivery_s = self._try(candidate, NEVER if best is None else int(best[0]) + _MOVING_S)
            if delivery_s is not None:
                score_s = self._score_s(candidate.joiner, delivery_s, draft.tolls_s(mark))
                if best is None or score_s < best[0]:
                    best = score_s, delivery_s, draft.since(mark)
            draft.undo(mark)
        if best is None:
            return None
        draft.redo(best[2])
        draft.hold_until_s = max(best[1], draft.situation.now_s) + draft.situation.linger_s
        return best[1]

    def _score_s(self, joiner: int, delivery_s: int, tolls_s: float) -> float:
        return delivery_s + self._patience * tolls_s - (_MOVING_S if joiner == self._old_joiner else 0)

    def _place_tail(self, tail: list[Step]) -> bool:
        """Finishes a strand on a satellite that has all it reads: where it was planned, if possible."""
        draft, names = self._draft, [step.id for step in tail]
        reads = [name for step in tail for name in step.inputs if name not in names]
        nodes = set.intersection(*(set(holders) for name in reads for holders in self._stock[name]))
        old_node, mark = self._work.old_nodes.get(names[0]), draft.mark()
        for node in sorted(nodes, key=lambda node: (node != old_node, draft.situation.ordered_s[node], node)):
            here_s = {name: self._here_s(name, node) for name in reads}
            size_mb = self._shape.total_mb(tail)
            if draft.compute(names, node, here_s) and draft.hold(node, size_mb, draft.situation.now_s):
                self._stock.update({n: [{node: here_s[n]}] * len(self._shape.pieces[n]) for n in names})
                return True
            draft.undo(mark)
        return False

    def _here_s(self, step: str, node: int) -> int:
        """From when the pieces that the node has in stock can be read there."""
        return max(holders.get(node, 0) for holders in self._stock[step]) + self._draft.situation.hop_guard_s

    def _candidates(self, looks_s: int, gather_by_s: int) -> list[Candidate]:
        draft = self._draft
        goal = EVERYWHERE if self._trunk else self._ground
        gathered_s, air_s = np.zeros((2, self._ground + 1), np.int64)
        for scene in self._scenes:
            scene.survey(goal, looks_s, gather_by_s if self._trunk else draft.limit_s, self._scope())
            if not scene.enough_slots:
                return []
            gathered_s = np.maximum(gathered_s, scene.soonest_s)
        if not self._trunk:
            down_s = int(gathered_s[goal]) if self._scenes else draft.limit_s
            draft.shortages[PASSES] += down_s == NEVER
            return [] if down_s == NEVER else [Candidate(down_s, goal, 0, min(down_s, draft.limit_s))]
        for step in self._wanted:
            whole_s, moving_s = self._reaches_s(step, gather_by_s)
            gathered_s, air_s = np.maximum(gathered_s, whole_s), air_s + moving_s
        gathered_s = np.maximum(gathered_s[: self._ground], draft.situation.ordered_s)
        draft.shortages[LINKS] += gathered_s.min() >= gather_by_s
        self._expect(int(gathered_s.min()))
        tolls_s = draft.net.air_toll * air_s[: self._ground]
        for scene in self._scenes:
            chosen_s, paid_s = scene.choose(self._patience)
            gathered_s, tolls_s = np.maximum(gathered_s, chosen_s[:-1]), tolls_s + paid_s[:-1]
        return self._rank(gathered_s, tolls_s)

    def _scope(self) -> Scope:
        """Only a scene by itself may keep to its neighbourhood."""
        if not self._trunk:
            return Scope(slack_s=0)
        if len(self._scenes) > 1 or self._wanted:
            return Scope()
        if self._effort.thorough:
            return Scope(WIDE_NODES)
        near = self._near
        return Scope(int(NEAR_NODES * near), int(_SLACK_S * near), int(self._effort.gather_s * near**3))

    def _expect(self, gathered_s: int) -> None:
        """Sets patience and breadth by the wait that the soonest gathering promises."""
        situation, trunk_s = self._draft.situation, sum(self._shape.slot_s[step.id] for step in self._trunk)
        wait_s = gathered_s + trunk_s + _USUAL_DOWN_S - situation.request.start_s
        self._patience = situation.patience(wait_s, self._effort)
        self._breadth += wait_s > SLOW_S and not situation.request.progress

    def _reaches_s(self, step: str, limit_s: int) -> tuple[Ints, Ints]:
        """By node: when an output in stock could be whole there, and after how long on the air."""
        draft, pieces = self._draft, self._stock[step]
        groups: dict[frozenset[int], list[int]] = {}
        for piece, holders in enumerate(pieces):
            groups.setdefault(frozenset(holders), []).append(piece)
        whole_s, air_s = np.zeros((2, self._ground + 1), np.int64)
        for nodes, group in groups.items():
            holders = {node: max(pieces[piece][node] for piece in group) for node in sorted(nodes)}
            lots_mb = draft.lots(step, group)[1]
            sources, ready_s = draft.sources(holders)
            reached = spread(
                draft.net, draft.books, sources, ready_s, EVERYWHERE, lots_mb.sum(), lots_mb[0], limit_s
            )
            reached[0, sources] = list(holders.values())
            whole_s, air_s = np.maximum(whole_s, reached[0]), air_s + reached[1]
        return whole_s, air_s

    def _rank(self, gathered_s: Ints, tolls_s: NDArray[np.floating]) -> list[Candidate]:
        draft, shape, effort = self._draft, self._shape, self._effort
        steps_s = np.array([shape.slot_s[step.id] for step in self._trunk], np.int64)
        parts = draft.situation.parts(
            shape.total_mb(self._trunk) + sum(s.export_mb for s in self._work.strands)
        )
        done_s, trunk_tolls_s = run_trunk(
            draft.net, draft.books, gathered_s, steps_s, parts, draft.limit_s, draft.shortages
        )
        tolls_s = tolls_s + trunk_tolls_s
        promise_s = done_s + self._patience * tolls_s
        if self._old_joiner >= 0:
            promise_s[self._old_joiner] = 0
        joiners = np.argsort(promise_s, kind="stable")[: int(self._breadth * RANKED * self._near)]
        joiners = joiners[done_s[joiners] < NEVER]
        lots_mb = draft.lots(shape.job.product, shape.pieces[shape.job.product])[1]
        slack_s = NEVER if effort.thorough else _DOWN_SLACK_S
        down = come_down(draft.net, draft.books, joiners, done_s, lots_mb, draft.limit_s, slack_s)
        candidates = [
            Candidate(
                self._score_s(node, down_s, tolls_s[node] + draft.net.air_toll * down_air_s),
                node,
                int(gathered_s[node]),
                down_s,
            )
            for node, down_s, down_air_s in zip(joiners.tolist(), *down.tolist(), strict=True)
            if down_s < NEVER
        ]
        draft.shortages[PASSES] += len(joiners) > 0 and not candidates
        return sorted(candidates)

    def _incoming_mb(self, joiner: int) -> float:
        """The inputs that the joiner does not have in stock."""
        size_mb = sum(strand.export_mb for strand in self._work.strands)
        for step in self._wanted:
            missing = [joiner not in holders for holders in self._stock[step]]
            size_mb += self._shape.size_mb[step] * sum(missing) / len(missing)
        return size_mb

    def _try(self, candidate: Candidate, by_s: int) -> int | None:
        """Books everything for this joiner, and returns the delivery."""
        draft, joiner, product = self._draft, candidate.joiner, self._shape.job.product
        mark = draft.mark()
        draft.hold_until_s = min(draft.limit_s, candidate.delivery_s + _SLACK_S) + draft.situation.linger_s
        # The joiner's room is taken first, or strands of its own might fill it.
        sizes_mb = (self._incoming_mb(joiner), self._shape.total_mb(self._trunk)) if self._trunk else ()
        if not all(draft.hold(joiner, size_mb, self._from_s) for size_mb in sizes_mb):
            return None
        here_s = self._gather(candidate, by_s)
        if here_s is None:
            return None
        if not self._trunk:
            delivery_s = here_s[product] - draft.situation.hop_guard_s
            return delivery_s if draft.hold_to(delivery_s, mark) else None
        if not draft.compute((step.id for step in self._trunk), joiner, here_s):
            return None
        if not self._wanted:
            draft.hold_from(mark.rows, min(run.start_s for run in draft.runs[mark.runs :]))
        draft.hold_from(mark.rows + 1, min(run.start_s for run in draft.runs[-len(self._trunk) :]))
        pieces, holders = self._shape.pieces[product], {joiner: here_s[product]}
        sent = draft.send(product, pieces, holders, self._ground, by_s=by_s)
        return sent.arrival_s if sent and draft.hold_to(sent.arrival_s, mark) else None

    def _gather(self, candidate: Candidate, by_s: int) -> dict[str, int] | None:
        """Brings the trunk's inputs to the joiner, and tells from when each can be read there."""
        draft, joiner = self._draft, candidate.joiner
        here_s: dict[str, int] = {}
        for step in self._wanted:
            here_s[step] = self._here_s(step, joiner)
            missing = [piece for piece, holders in enumerate(self._stock[step]) if joiner not in holders]
            for pieces, holders in alike(self._stock[step], missing):
                sent = draft.send(step, pieces, holders, joiner, candidate.gathered_s, by_s)
                if sent is None:
                    return None
                here_s[step] = max(here_s[step], sent.arrival_s + draft.situation.hop_guard_s)
        placed = all(scene.place(joiner, candidate.gathered_s, by_s, here_s) for scene in self._scenes)
        return here_s if placed else None
