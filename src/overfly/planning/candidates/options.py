"""Lists the ways in which each branch of a job could be made.

A tile can be captured in any overflight of its scene, or ride on another job's exposure, and then be processed on board
or be offloaded. In a repair, the data that still exists is one more option. So the same search decides whether to fetch
a tile or to capture it again.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from overfly.model.jobs.artifact import Holders
from overfly.orbits.kernel import direct
from overfly.planning.candidates.camera_reserve import open_overflights
from overfly.planning.candidates.opportunities import READY, Load, find_offloads, find_on_board, finish
from overfly.planning.candidates.overflights import Overflights, Scene
from overfly.planning.candidates.rides import Ride, all_ready_s, find_rides
from overfly.planning.candidates.turning import with_time_to_turn
from overfly.planning.problem.job_graph import Branch, TilePipeline, Work
from overfly.planning.tier import CAMERAS, DOWNLINK_S, Tier
from overfly.resources.kinds import CAMERA
from overfly.resources.timelines import FULL, NEVER, Ints, first_gap

ON_BOARD = NEVER
"""The `cut` of an option in which the capturing satellite runs all of the tile's steps."""
_OFFLOAD_HEADROOM = FULL // 10
"""An offloaded tile is stored a second time, so it goes only through satellites whose stores stay this empty."""
_OFFLOAD_SLACK_S = 600
"""A tile is not offloaded if it would be ready this long after the others are expected at the aggregator."""
_OFFLOAD_NODES = 12
"""A tile is offloaded to one of about this many satellites around the one that has it."""
_STATION_NODES = 64
"""A thorough tier looks this far if stations can process, since the nearest satellites may have no pass for an hour."""
_GATHERING_S = 25
"""A first guess of how much longer each further tile makes the gathering at the aggregator."""
_LATE_RIDE = 4
"""A ride that is ready after the other tiles counts as this many times further from them than one before."""
_RECAPTURE_SHARE = 0.4
"""A tile that has data or a ride already counts as this share of one, in how many opportunities are evaluated."""


class Option(NamedTuple):
    """One way to get a branch: where its data comes from, and which node runs its last steps."""

    group: int
    node: int
    flight: int | None = None
    """The overflight that captures the tile. It is None if the option is a ride, or uses existing data."""
    cut: int = ON_BOARD
    """How many of the tile's steps run on the capturing satellite before `node` takes over."""
    branch: int = -1
    """The branch that rides, or whose existing data is used, as an index into its group's."""
    ride: Ride | None = None


class Opportunity(NamedTuple):
    """One use of an option, with the time at which its branch would be ready and the cost up to then."""

    ready_s: int
    cost: float
    option: Option


@dataclass
class Group:
    """Branches that can take each other's opportunities: the tiles of one scene, or else a single branch."""

    number: int
    branches: list[Branch]
    flights: Overflights
    typical: TilePipeline | None = None
    """The scene's median tile, which stands for all of them in the estimates."""
    captures: list[Opportunity] = field(default_factory=list)
    """The opportunities to capture a tile, soonest first."""
    existing: list[Opportunity] = field(default_factory=list)
    """The opportunities to use data that the branches have already."""
    rides: dict[int, Ride] = field(default_factory=dict)
    """The best ride of each branch that has any among the `captures`."""

    @property
    def to_capture(self) -> int:
        """How many of the branches have no data yet."""
        return sum(branch.steps_left is None for branch in self.branches)

    def adds_a_tile(self, option: Option) -> bool:
        """Return whether a way to capture counts towards having all the tiles. A tile's further rides do not."""
        return option.ride is None or option.ride is self.rides[option.branch]


def list_options(tier: Tier, work: Work, scenes: list[Scene]) -> list[Group]:
    """Return the branches of `work` in groups, with their opportunities.

    This also tells `tier` what latency to expect, which decides how many options are worth finding.
    """
    by_capture = {branch.pipeline.capture.id: branch for branch in work.branches if branch.pipeline}
    groups = [
        _on_board(tier, number, scene, [by_capture[pipeline.capture.id] for pipeline in scene.pipelines])
        for number, scene in enumerate(scenes)
    ]
    no_flights = Overflights(np.empty(0, np.int64), *np.empty((2, 0, 1), np.int64))
    for branch in (branch for branch in work.branches if branch.pipeline is None):
        groups.append(Group(len(groups), [branch], no_flights))
    tier.gathered_s = gathered_s = _guess_gathering_s(tier, work, groups)
    tier.expect(gathered_s + work.merge_s + DOWNLINK_S)
    for group in groups:
        group.existing = list(_from_existing(tier, work, group))
        if group.typical and group.captures:
            group.captures = _worth_evaluating(tier, group, group.typical, gathered_s)
            group.captures += _offloaded(tier, group, group.typical, gathered_s + _OFFLOAD_SLACK_S)
        if group.typical and tier.is_thorough:
            group.captures += _only_elsewhere(tier, group, group.typical)
        discount = tier.problem.policy.costs.exposure_s / tier.weight
        group.captures = [o._replace(cost=o.cost - discount) if o.option.ride else o for o in group.captures]
        group.captures.sort(key=lambda opportunity: opportunity.ready_s)
    return groups


def _on_board(tier: Tier, number: int, scene: Scene, branches: list[Branch]) -> Group:
    """Return the scene's group, with the opportunities to capture a tile and process it on the same satellite.

    Overflights are computed for the tier's first span, which is doubled for as long as it offers too few.
    """
    problem, graph = tier.problem, tier.problem.graph
    tile = sorted(scene.pipelines, key=lambda pipeline: pipeline.size_mb)[len(branches) // 2]
    waiting_mb = tile.size_mb if problem.is_large(tile.size_mb) else tile.capture.size_mb
    load, capture_s = Load(graph.slots_s(tile.step_ids), float(waiting_mb)), graph.slot_s[tile.capture.id]
    last_s, span_s = min(tier.limit_s, tier.head_s + tier.horizon_s), tier.first_span_s
    missing = [index for index, branch in enumerate(branches) if branch.steps_left is None]
    while True:
        until_s = min(scene.round_down_s(tier.head_s + span_s), last_s)
        flights, found = find_captures(tier, scene, until_s, load, tier.limit_s)
        in_span = np.count_nonzero(found[:, READY] <= until_s + capture_s + load.steps_s.sum())
        rides = find_rides(tier, scene, missing, until_s, load, tier.limit_s)
        unserved = len(missing) - len({ride.tile for ride in rides})
        if until_s == last_s or in_span >= 3 * unserved + 4 or not missing:
            break
        span_s *= 2
    options = [Option(number, node, flight) for flight, node in enumerate(flights.satellite.tolist())]
    captures = [Opportunity(ready_s, cost, options[flight]) for flight, ready_s, cost in found.tolist()]
    group = Group(number, branches, flights, tile, captures)
    _add_rides(tier, group, rides, all_ready_s(found[:, READY].tolist(), rides, len(missing)))
    return group


def _add_rides(tier: Tier, group: Group, rides: list[Ride], ready_s: int) -> None:
    """Give the group the best of `rides` for each tile, if all of its tiles can be ready at `ready_s`.

    Those are the latest before then, since a satellite that passed long before is far from the other tiles.
    """
    policy, counts = tier.problem.policy.search, Counter[int]()
    for ride in sorted(
        rides, key=lambda ride: max(ready_s - ride.ready_s, _LATE_RIDE * (ride.ready_s - ready_s))
    ):
        counts[ride.tile] += 1
        is_near = counts[ride.tile] <= policy.rides_per_tile and ride.ready_s <= ready_s + policy.slack_s
        if is_near or (tier.is_thorough and counts[ride.tile] <= 3 * policy.rides_per_tile):
            group.rides.setdefault(ride.tile, ride)
            option = Option(group.number, ride.node, branch=ride.tile, ride=ride)
            group.captures.append(Opportunity(ride.ready_s, ride.cost, option))
    group.captures.sort(key=lambda opportunity: opportunity.ready_s)


def find_captures(
    tier: Tier, scene: Scene, until_s: int, load: Load, limit_s: int
) -> tuple[Overflights, Ints]:
    """Return the overflights up to `until_s` that the job may use, and what `find_on_board` finds in them."""
    problem, every = tier.problem, scene.overflights(until_s)
    flights = open_overflights(problem, every)
    tier.shortages[CAMERAS] += len(every.satellite) - len(flights.satellite)
    flights, turn_s = with_time_to_turn(tier, flights, [pipeline.capture for pipeline in scene.pipelines])
    found = find_on_board(*tier.context, flights, problem.capture_s, turn_s, load, limit_s, tier.shortages)
    return flights, found


def _guess_gathering_s(tier: Tier, work: Work, groups: list[Group]) -> int:
    """Return a first guess of when the aggregator will have all its inputs."""
    guess_s = tier.head_s
    for group in groups:
        counted = [o for o in group.captures if group.adds_a_tile(o.option)]
        if early := counted[: group.to_capture * 3 // 2 + bool(group.to_capture)]:
            guess_s = max(guess_s, early[-1].ready_s + _GATHERING_S * group.to_capture)
    if progress := tier.problem.request.progress:
        guess_s = max(guess_s, int(progress.plan.delivery_s) - work.merge_s, tier.problem.now_s + DOWNLINK_S)
    return guess_s


def _worth_evaluating(tier: Tier, group: Group, tile: TilePipeline, gathered_s: int) -> list[Opportunity]:
    """Return the earliest of the group's captures: as many as the job is worth, and some for every tile."""
    graph, policy = tier.problem.graph, tier.problem.policy.search
    unserved, rides = (
        group.to_capture - len(group.rides),
        sum(o.option.ride is not None for o in group.captures),
    )
    tiles = unserved + _RECAPTURE_SHARE * (len(group.branches) - unserved)
    earliest = group.captures[: int(tier.effort * policy.opportunities_per_tile * (tiles + 1)) + 1 + rides]
    last_s = max(earliest[-1].ready_s, tier.head_s + DOWNLINK_S + graph.slots_s(tile.step_ids).sum())
    if not group.to_capture and not tier.is_thorough:
        last_s = min(last_s, gathered_s + policy.slack_s)
    return [o for o in group.captures if o.ready_s <= last_s or o.option.ride]


def _offloaded(tier: Tier, group: Group, tile: TilePipeline, by_s: int) -> list[Opportunity]:
    """Return the opportunities to offload a tile from the group's overflights, raw or after about half of its work.

    That is of use only if the tile is ready by `by_s`, and about as soon as the capturing satellite finishes its last.
    """
    if tier.problem.is_large(tile.size_mb):
        return []
    limits_s = {o.option: min(o.ready_s + 100, by_s) for o in group.captures if group.adds_a_tile(o.option)}
    return _offloads(tier, group, tile, limits_s)


def _only_elsewhere(tier: Tier, group: Group, tile: TilePipeline) -> list[Opportunity]:
    """Return the opportunities to offload a tile from the early overflights that have none so far.

    Their satellites could not finish the tile in time, but a station or a quicker satellite may.
    """
    problem, used = tier.problem, {o.option.flight for o in group.captures}
    speedups = np.where(problem.stations.processors > 0, problem.stations.speedup, 0)
    flights = list(enumerate(group.flights.satellite.tolist()))
    wanted = int(tier.effort * problem.policy.search.opportunities_per_tile * (len(group.branches) + 1)) + 1
    is_large = problem.is_large(tile.size_mb)
    limits_s = {
        Option(group.number, node, flight): tier.limit_s
        for flight, node in flights[:wanted]
        if (is_large or flight not in used)
        and (problem.stations.can_process or speedups[node] < problem.greatest_speedup)
    }
    return _offloads(tier, group, tile, limits_s)


def _offloads(tier: Tier, group: Group, tile: TilePipeline, limits_s: dict[Option, int]) -> list[Opportunity]:
    """Return the opportunities to offload the tile that each of these options captures, to be ready by its limit."""
    graph, steps, found = tier.problem.graph, tile.step_ids, []
    if not steps or not limits_s:
        return []
    done_s = np.cumsum(graph.slots_s(steps)) - graph.slots_s(steps)
    halfway = int(np.abs(done_s - graph.slots_s(steps).sum() / 2).argmin())
    # A tile with a limit on cloud leaves only once it has passed the mask.
    first = int(tile.capture.max_cloud_percent is not None)
    places = (cut for cut in (first, max(first, halfway)) if cut < len(steps))
    cuts = {cut: (graph.slots_s(steps[:cut]), _Offload(tier, steps[cut:])) for cut in places}
    firsts_s = group.flights.start_s.min(axis=1)
    for option, limit_s in limits_s.items():
        node = option.node
        camera, capture_s = tier.net.resources[CAMERA, node], tier.problem.capture_s[node]
        if option.ride:
            start_s = option.ride.start_s
        else:
            start_s = first_gap(tier.timelines.busy, camera, firsts_s[option.flight], capture_s, limit_s)
        for cut, (before_s, offload) in cuts.items():
            made_s, cost = direct(finish)(*tier.context, node, start_s + capture_s, before_s, limit_s)
            for other, ready_s, more in offload.targets({node: made_s}, limit_s):
                found.append(Opportunity(ready_s, cost + more, option._replace(node=other, cut=cut)))
    return found


def _from_existing(tier: Tier, work: Work, group: Group) -> Iterator[Opportunity]:
    """Yield the opportunities to use the data that the group's branches have already.

    Since a repair should change little, they get a discount against capturing the tile again.
    """
    discount = tier.problem.policy.costs.change_s / tier.weight
    for index, branch in enumerate(group.branches):
        if branch.steps_left is not None:
            places = _places_to_finish(tier, work, branch.steps_left) if branch.steps_left else [[-1, 0, 0]]
            for node, ready_s, cost in places:
                yield Opportunity(ready_s, cost - discount, Option(group.number, node, branch=index))


def _places_to_finish(tier: Tier, work: Work, steps: Sequence[str]) -> list[list[int]]:
    """Return where `steps` could run on inputs that exist, as rows of the satellite, the end and the cost.

    That is on a satellite that holds the inputs, or on another if that is sooner.
    """
    problem, offload = tier.problem, _Offload(tier, steps)
    pieces = [holders for step in work.graph.reads(steps) for holders in work.available[step].holders]
    whole_s = {node: max(h.get(node, NEVER) for h in pieces) for node in sorted(set().union(*pieces))}
    # If no satellite has all the pieces, each is taken to get the rest as soon as they exist anywhere.
    anywhere_s = max(min(holders.values()) for holders in pieces)
    holders = {node: t for node, t in whole_s.items() if t < NEVER} or dict.fromkeys(whole_s, anywhere_s)
    places = []
    for node, ready_s in zip(holders, problem.sources(holders)[1], strict=True):
        done_s, cost = finish(*tier.context, node, ready_s, offload.load.steps_s, tier.limit_s)
        if done_s <= tier.limit_s:
            places.append([node, done_s, int(cost)])
    soonest_s = min((done_s for _, done_s, _ in places), default=tier.limit_s)
    return places + offload.targets(holders, tier.limit_s if tier.is_thorough else soonest_s)


class _Offload:
    """The last steps of a tile, as work for a satellite that must first be sent their inputs."""

    def __init__(self, tier: Tier, steps: Sequence[str]) -> None:
        problem, graph = tier.problem, tier.problem.graph
        self._tier, self._batches_mb = tier, problem.batches_mb(graph.reads(steps))
        self.load = Load(graph.slots_s(steps), graph.size_mb([*graph.reads(steps), *steps]))
        self._buffer_s = graph.buffer_after_s(graph.reads(steps))
        self._work_s = int(self.load.steps_s.sum() / (problem.greatest_speedup if tier.is_thorough else 1))
        """The least time that the work takes. The quick tier saves effort by taking that to be the usual time."""
        is_wide = tier.is_thorough and problem.stations.can_process
        self._net = tier.net._replace(max_nodes=_STATION_NODES if is_wide else _OFFLOAD_NODES)
        self._timelines = tier.timelines._replace(headroom=max(tier.timelines.headroom, _OFFLOAD_HEADROOM))

    def targets(self, holders: Holders, limit_s: int) -> list[list[int]]:
        """Return the best satellites for the work if `holders` have its inputs, as rows of satellite, end and cost."""
        tier, problem, policy = self._tier, self._tier.problem, self._tier.problem.policy.search
        ready_s = min(holders.values())
        wanted = math.ceil(policy.offloads * tier.breadth**2)
        if not wanted or ready_s + self._work_s >= limit_s:
            return []
        arrive_by_s = min(limit_s - self._work_s, NEVER if tier.is_thorough else ready_s + policy.slack_s)
        found = direct(find_offloads)(
            self._net, self._timelines, problem.prices, tier.objective, problem.commanded_s,
            *problem.sources(holders, self._buffer_s), self._batches_mb, self.load, arrive_by_s, limit_s,
            wanted,
        )  # fmt: skip
        return list(found.tolist())
