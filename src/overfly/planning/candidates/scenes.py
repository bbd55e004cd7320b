"""Estimates which overflights could capture and process a scene's tiles, and when the tiles could reach each node."""

from typing import NamedTuple

import numpy as np

from overfly.planning.candidates.camera_reserve import open_overflights
from overfly.planning.candidates.estimates import FLIGHT, READY, TypicalTile, find_opportunities, gather
from overfly.planning.candidates.overflights import Scene
from overfly.planning.tier import CAMERAS, Tier
from overfly.resources.timelines import NEVER


class Scope(NamedTuple):
    """Limits on the route searches that estimate when a scene's tiles could reach each node."""

    max_nodes: int = NEVER
    slack_s: int = NEVER
    """The search ignores arrivals this long after the earliest time at which some node has all the tiles."""
    travel_s: int = NEVER
    """The longest time that a tile may take to reach a node."""


class SceneEstimate:
    def __init__(self, tier: Tier, scene: Scene, goal: int, span_s: int, limit_s: int, scope: Scope) -> None:
        """Estimate when the tiles of `scene` could be captured, processed and brought to `goal`.

        Access windows are used up to `span_s` after every tile has had its first. That span is doubled for as long as
        it offers too few chances to capture.
        """
        self.pipelines = scene.pipelines
        problem, net, timelines, breadth = tier.problem, tier.net, tier.timelines, tier.effort.breadth
        policy, tile, count = problem.policy.search, _typical_tile(tier, scene), len(scene.pipelines)
        tile_s = tile.capture_s + int(tile.steps_s.sum())
        last_s = min(limit_s, scene.covered_s + tier.effort.capture_s)
        wanted = breadth * (policy.early_opportunities_per_tile * count + 4)
        while True:
            until_s = min(scene.round_down_s(scene.covered_s + span_s), last_s)
            flights = scene.overflights(until_s)
            self.flights = open_overflights(problem, flights)
            tier.shortages[CAMERAS] += len(flights.satellite) - len(self.flights.satellite)
            found = find_opportunities(
                net,
                timelines,
                problem.prices,
                tier.processor_cost,
                self.flights,
                tile,
                limit_s,
                tier.shortages,
            )
            if until_s == last_s or np.count_nonzero(found[:, READY] <= until_s + tile_s) >= wanted:
                break
            span_s *= 2
        self.is_feasible = len(found) >= count
        estimated = breadth * (policy.opportunities_per_tile * count + 8)
        self._opportunities = found[: policy.fallback_factor * estimated].tolist()
        net = net._replace(max_nodes=min(scope.max_nodes, net.max_nodes))
        self.gathering = gather(
            net,
            timelines,
            self.flights,
            tile,
            found[:estimated],
            goal,
            limit_s,
            scope.slack_s,
            scope.travel_s,
        )
        self._windows: dict[int, dict[int, tuple[int, int]]] = {}

    def windows(self, flight: int) -> dict[int, tuple[int, int]]:
        """Return the start and end of the access window in overflight `flight`, for each tile that it can see."""
        if flight not in self._windows:
            spans_s = zip(
                self.flights.start_s[flight].tolist(), self.flights.end_s[flight].tolist(), strict=True
            )
            self._windows[flight] = {i: span_s for i, span_s in enumerate(spans_s) if span_s[0] != NEVER}
        return self._windows[flight]

    def arrivals_s(self, aggregator: int, enough_s: int) -> dict[int, list[int]]:
        """Return, for each overflight, the sorted times at which its tiles would reach `aggregator`.

        The times serve to rank overflights. An arrival that was not estimated is given a time beyond NEVER, to rank
        last. Arriving before `enough_s` gains nothing, so among such arrivals the cheapest are preferred.
        """
        row = self.gathering.row[aggregator]
        arrivals_s, costs_s = self.gathering.arrivals_s[row].tolist(), self.gathering.costs_s[row].tolist()
        in_time = sorted((costs_s[i], time_s, i) for i, time_s in enumerate(arrivals_s) if time_s <= enough_s)
        # If more tiles could arrive by `enough_s` than the scene has, rank the most expensive ones just after it.
        for *_, i in in_time[len(self.pipelines) :]:
            arrivals_s[i] = enough_s + 1
        by_flight: dict[int, list[int]] = {}
        for i, found in enumerate(self._opportunities):
            is_known = i < len(arrivals_s) and arrivals_s[i] < NEVER
            by_flight.setdefault(found[FLIGHT], []).append(
                arrivals_s[i] if is_known else NEVER + found[READY]
            )
        return {flight: sorted(times_s) for flight, times_s in by_flight.items()}


def _typical_tile(tier: Tier, scene: Scene) -> TypicalTile:
    problem, graph = tier.problem, tier.problem.graph
    by_length = sorted(
        scene.pipelines, key=lambda pipeline: sum(graph.slot_s[step.id] for step in pipeline.steps)
    )
    median = by_length[len(by_length) // 2]
    batch_mb = float(problem.batches(median.exports[0], graph.artifacts[median.exports[0]].pieces)[1][0])
    return TypicalTile(
        capture_s=graph.slot_s[median.capture.id],
        steps_s=np.array([graph.slot_s[step.id] for step in median.steps], np.int64),
        waiting_mb=float(median.size_mb if problem.is_large(median.size_mb) else median.capture.size_mb),
        export_mb=float(median.export_mb),
        block_mb=batch_mb * (1 if tier.effort.thorough else problem.policy.search.block_batches),
    )
