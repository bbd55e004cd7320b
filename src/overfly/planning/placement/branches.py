"""Schedules a job's branches as far as one aggregator, each by the option that is best at that moment.

Options wait in a queue, in order of their estimates. The first is scheduled in full, on what the earlier branches have
left. If it then turns out worse than the next in the queue, it is undone and queued again with its real score. So only
a few options are ever routed.
"""

import heapq
import math
import zlib
from collections.abc import Sequence
from functools import cache, partial
from itertools import count, repeat
from typing import NamedTuple

import numpy as np

from overfly.orbits.kernel import Floats, direct
from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.candidates.options import Group, Option
from overfly.planning.candidates.overflights import apart_deg
from overfly.planning.candidates.ranking import Candidate
from overfly.planning.placement.delivery import deliver
from overfly.planning.placement.draft import Additions, Draft
from overfly.planning.placement.storage import reserve_storage
from overfly.planning.problem.job_graph import Branch, JobGraph, Work
from overfly.planning.problem.objective import latency_cost
from overfly.resources.timelines import NEVER

_EARLINESS = 0.5
"""While the aggregator waits for other tiles anyway, a tile's time counts only by this share."""
_TOLERANCE_S = 40
"""An option that turns out worse than the next in the queue by less than this is kept."""
ESTIMATE_ERROR_S = 120
"""A schedule is taken to deliver at most this much sooner than its estimate."""
_SURE_REST = 0.5
"""The merge stage and the downlink are taken to cost at least this share of their estimate."""
_EARLY_FLIGHTS = 8


_Offer = tuple[float, int, int]
"""An entry in the queue of options: a score, the option's number, and for how many placed branches that score is exact.

The last is -1 for an estimate.
"""


class PlacedBranch(NamedTuple):
    """One branch with its schedule, as far as the aggregator."""

    option: Option
    index_in_group: int
    arrival_s: int
    additions: Additions


class BranchPlacer:
    """Schedules all the branches of one job, for one aggregator after another."""

    def __init__(self, draft: Draft, work: Work, estimates: Estimates) -> None:
        self._draft, self._tier, self._work, self._estimates = draft, draft.tier, work, estimates
        self._groups = estimates.groups
        self.random = np.random.default_rng(zlib.crc32(work.graph.job.key.encode()))
        """It follows from the job's key, so that every planner makes the same plan of the same request."""
        rows: dict[Option, list[int]] = {}
        for row, opportunity in enumerate(estimates.opportunities):
            rows.setdefault(opportunity.option, []).append(row)
        self._options, self._rows = list(rows), list(rows.values())
        """The options by number, and for each the rows of its opportunities in the estimates."""
        self._numbers = {option: number for number, option in enumerate(rows)}
        self._first_rows = np.array([first for first, *_ in self._rows], np.int64)
        self._fetches = [(o.group, o.branch, rows[o][0]) for o in rows if o.flight is None]
        """The group, the branch and the first row of each option that needs no overflight."""
        self._ready_s = np.array([opportunity.ready_s for opportunity in estimates.opportunities])
        self._orders = [_hardest_first(group, work.graph) for group in self._groups]
        self._merge_mb = work.graph.size_mb(work.merge)
        self._shortest_merge_s = cache(partial(work.graph.shortest_merge_s, work.merge))
        self._coming_mb = [
            (b.pipeline.capture.id, b.pipeline.export_mb)
            for b in work.branches
            if b.pipeline and b.steps_left is None
        ]
        self._latency_cost = partial(direct(latency_cost), self._tier.objective)

    def place(
        self, candidate: Candidate, to_beat: float, kept: Sequence[PlacedBranch] = (), noise_s: float = 0
    ) -> list[PlacedBranch] | None:
        """Schedule every branch as far as the candidate aggregator, leaving those in `kept` as they are.

        Each option's score gets a random handicap of up to `noise_s`. Return None if a branch does not fit, or as soon
        as the plan's score will hardly be under `to_beat`. The caller must then undo what was added.
        """
        draft, aggregator, placed = self._draft, candidate.aggregator, list(kept)
        gathered_s = max([candidate.gathered_s - _TOLERANCE_S, *(branch.arrival_s for branch in kept)])
        estimates_s = self._estimated_scores_s(aggregator, gathered_s)
        drawn_s = (self.random.random(len(estimates_s)) * noise_s)[self._first_rows]
        scores_s, handicaps_s = estimates_s.tolist(), drawn_s.tolist()
        left, uses, failures = self._in_order(scores_s), [0] * len(self._options), 0

        def estimate_s(number: int) -> float:
            rows = self._rows[number]
            return float(scores_s[rows[min(uses[number], len(rows) - 1)]] + handicaps_s[number])

        firsts_s = (estimates_s[self._first_rows] + drawn_s).tolist()
        for old in kept:
            draft.redo(old.additions)
            left[old.option.group].remove(old.index_in_group)
            uses[number := self._numbers[old.option]] += 1
            firsts_s[number] = estimate_s(number)
        queue: list[_Offer] = list(zip(firsts_s, count(), repeat(-1)))
        heapq.heapify(queue)
        wanted, rest_s = len(self._work.branches), self._rest_s(aggregator)
        least_cost, mark = self._latency_cost(candidate.delivery_s), draft.mark()
        while len(placed) < wanted:
            if not queue or failures > 2 * wanted + 8:
                return None
            _, number, is_exact_at = heapq.heappop(queue)
            option = self._options[number]
            if (index := self._begin(option, left[option.group])) is None:
                continue
            branch = self._groups[option.group].branches[index]
            by_s = self._gather_by_s(candidate, to_beat - draft.cost - least_cost, rest_s)
            arrival_s = self._finish(option, branch, aggregator, gathered_s, by_s)
            cost = (draft.cost - mark.cost) * self._scale(option, branch)
            score_s = self._score_s(arrival_s, gathered_s, cost) + handicaps_s[number]
            is_outdone = bool(queue) and score_s > queue[0][0] + _TOLERANCE_S
            if arrival_s < NEVER and is_outdone and is_exact_at < len(placed):
                heapq.heappush(queue, (score_s, number, len(placed)))
                draft.undo(mark)
            elif (
                arrival_s < NEVER
                and reserve_storage(draft, mark)
                and self._leaves_room(aggregator, gathered_s + rest_s)
            ):
                placed.append(PlacedBranch(option, index, arrival_s, draft.since(mark)))
                left[option.group].remove(index)
                uses[number], gathered_s = uses[number] + 1, max(gathered_s, arrival_s)
                if self._least_score(candidate, gathered_s + rest_s, 1 - len(placed) / wanted) >= to_beat:
                    return None
                heapq.heappush(queue, (max(estimate_s(number), score_s), number, -1))
                mark = draft.mark()
            else:
                failures += 1
                draft.undo(mark)
        return placed

    # Scores, in seconds of the job's latency

    def _score_s(self, arrival_s: int, gathered_s: int, cost: float) -> float:
        return (
            _EARLINESS * arrival_s + (1 - _EARLINESS) * max(arrival_s, gathered_s) + self._tier.weight * cost
        )

    def _estimated_scores_s(self, aggregator: int, gathered_s: int) -> Floats:
        """Return `_score_s` for each opportunity. Those that were not seen to arrive come after all the others."""
        tier, (times_s, costs) = self._tier, (column[:, aggregator] for column in self._estimates.arrivals)
        times_s = np.where(
            times_s < NEVER, times_s, tier.limit_s + np.maximum(self._ready_s - tier.head_s, 0)
        )
        scores_s = (
            _EARLINESS * times_s + (1 - _EARLINESS) * np.maximum(times_s, gathered_s) + tier.weight * costs
        )
        return np.asarray(scores_s, np.float64)

    def _scale(self, option: Option, branch: Branch) -> float:
        """Return the factor that makes this tile's cost comparable with the estimates, which are of a typical tile."""
        typical = self._groups[option.group].typical
        is_capture = option.flight is not None or option.ride is not None
        return typical.size_mb / branch.pipeline.size_mb if is_capture and typical and branch.pipeline else 1

    # Bounds

    def _rest_s(self, aggregator: int) -> int:
        """Return the least time that `aggregator` needs once the last tile has arrived."""
        return self._shortest_merge_s(self._tier.problem.speedup(aggregator))

    def _least_score(self, candidate: Candidate, merged_s: int, share_left: float) -> float:
        """Return the lowest score that the plan is still likely to have, with this share of its branches yet to place.

        Those cost no less than their estimate, as a rule, since that ignores that they compete.
        """
        coming = max(0, share_left * candidate.branches_cost + _SURE_REST * candidate.rest_cost)
        delivery_s = max(merged_s, candidate.delivery_s - ESTIMATE_ERROR_S)
        return self._draft.cost + coming + self._latency_cost(delivery_s)

    def _gather_by_s(self, candidate: Candidate, spare: float, rest_s: int) -> int:
        """Return the time after which no tile may arrive, if the plan may cost `spare` more than its estimate."""
        if spare == math.inf:
            return self._tier.limit_s
        return min(self._tier.limit_s, int(candidate.delivery_s + max(0, spare) * self._tier.weight) - rest_s)

    def _leaves_room(self, aggregator: int, merged_s: int) -> bool:
        """Return whether the aggregator still has room for the merge stage, and for the tiles yet to be captured.

        Otherwise the tiles that it captures or processes itself might fill its store.
        """
        if not self._work.merge:
            return True
        placed = self._draft.placed
        coming_mb = sum([size_mb for capture, size_mb in self._coming_mb if capture not in placed])
        return self._draft.has_room(aggregator, self._merge_mb + coming_mb, merged_s)

    # One branch

    def _in_order(self, scores_s: list[float]) -> list[list[int]]:
        """Return the indexes of each group's branches, in the order in which they take overflights.

        A new capture goes to a tile that has no data and no ride, or else to the one for which those are worst.
        """
        fetch_s = [[math.inf] * len(group.branches) for group in self._groups]
        for group, branch, row in self._fetches:
            fetch_s[group][branch] = min(fetch_s[group][branch], scores_s[row])
        return [
            sorted(order, key=times_s.__getitem__, reverse=True)
            for order, times_s in zip(self._orders, fetch_s, strict=True)
        ]

    def _begin(self, option: Option, left: list[int]) -> int | None:
        """Return the first of the branches in `left` that `option` can serve, having scheduled its capture if any."""
        group, flight = self._groups[option.group], option.flight
        if flight is None:
            is_open, tile = option.branch in left, group.branches[option.branch].pipeline
            if is_open and tile and option.ride:
                is_open = self._draft.ride(tile.capture.id, option.ride)
            return option.branch if is_open else None
        satellites, starts_s, ends_s = group.flights
        satellite = satellites.item(flight)
        for index in self._nearest_first(group, satellite, left):
            tile, start_s = group.branches[index].pipeline, starts_s.item(flight, index)
            if tile and self._draft.capture(tile.capture.id, satellite, start_s, ends_s.item(flight, index)):
                return index
        return None

    def _nearest_first(self, group: Group, satellite: int, left: list[int]) -> list[int]:
        """Return `left` in the order in which `satellite` would turn least, if it has captured another tile already.

        Tiles that have no data yet still come first.
        """
        if self._draft.problem.limits.turns is None:
            return left
        steps = self._work.graph.job.step
        taken = [placed for placed in self._draft.steps if placed.node == satellite and placed.window_end_s]
        if not taken:
            return left
        last = steps[max(taken, key=lambda placed: placed.start_s).step]

        def order(index: int) -> tuple[bool, float]:
            branch = group.branches[index]
            return branch.steps_left is not None, apart_deg(
                last, branch.pipeline.capture
            ) if branch.pipeline else 0

        return sorted(left, key=order)

    def _finish(self, option: Option, branch: Branch, aggregator: int, enough_s: int, by_s: int) -> int:
        """Schedule the branch's steps and send its outputs. Return from when `aggregator` has them, or NEVER."""
        draft = self._draft
        if (option.flight is None and not option.ride) or branch.pipeline is None:
            draft.cost -= draft.problem.policy.costs.change_s / self._tier.weight
            fits = draft.compute(branch.steps_left or (), option.node, by_s)
        else:
            steps, camera = branch.pipeline.step_ids, draft.placed[branch.pipeline.capture.id].node
            fits = draft.compute(steps[: option.cut], camera, by_s)
            if fits and option.cut < len(steps):
                fits = draft.compute(steps[option.cut :], option.node, by_s)
        if fits and aggregator == draft.problem.ground and draft.problem.stations.lanes:
            return deliver(draft, by_s)
        return (
            max([draft.bring(step, aggregator, enough_s, by_s) for step in branch.outputs]) if fits else NEVER
        )


def _hardest_first(group: Group, graph: JobGraph) -> list[int]:
    """Return the indexes of the group's branches, starting with those that the fewest early overflights can see.

    Among equals, those that the merge stage reads first come first, and then the largest.
    """
    views = (group.flights.start_s[:_EARLY_FLIGHTS] < NEVER).sum(axis=0).tolist()

    def difficulty(index: int) -> tuple[float, ...]:
        outputs = group.branches[index].outputs
        readers = (reader for step in outputs for reader in graph.artifacts[step].readers)
        return views[index], min(graph.position.get(reader, 0) for reader in readers), -graph.size_mb(outputs)

    return sorted(range(len(group.branches)), key=difficulty)
