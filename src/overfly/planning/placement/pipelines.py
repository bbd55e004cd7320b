"""Assigns each tile's capture and processing to the overflight that gets the tile to the aggregator soonest."""

import heapq
from dataclasses import replace

from overfly.model.job import Step
from overfly.planning.candidates.ranking import Candidate
from overfly.planning.candidates.scenes import SceneEstimate
from overfly.planning.placement.draft import Draft, PlacedStep
from overfly.planning.problem.job_graph import TilePipeline, Work
from overfly.resources.timelines import HOLD, HOLD_INTERMEDIATE, NEVER


def place_scene(
    draft: Draft, scene: SceneEstimate, candidate: Candidate, by_s: int, here_s: dict[str, int]
) -> bool:
    """Schedule the capture, processing and transfer of each tile of `scene`, and return whether all of them fit.

    The time from which the aggregator can read each output is added to `here_s`. Overflights are tried in order of
    estimated arrival. One that turns out slower than the next in the queue is requeued, once, with its real time.
    """
    aggregator, enough_s = candidate.aggregator, candidate.gathered_s
    estimates_s = scene.arrivals_s(aggregator, enough_s)
    queue = [(times_s[0], flight, False) for flight, times_s in estimates_s.items()]
    heapq.heapify(queue)
    left = _hardest_first(scene, estimates_s)
    failures_left = 2 * len(left) + 6
    while left and queue and failures_left:
        _, flight, is_measured = heapq.heappop(queue)
        node, windows, mark = int(scene.flights.satellite[flight]), scene.windows(flight), draft.mark()
        seen = (i for i in left if i in windows)
        tile = next(
            (i for i in seen if draft.capture(scene.pipelines[i].capture.id, node, *windows[i])), None
        )
        if tile is None:
            continue
        arrival_s = _after_capture(draft, scene.pipelines[tile], aggregator, enough_s, by_s, here_s)
        rival_s = queue[0][0] if queue else NEVER
        if arrival_s == NEVER:
            draft.undo(mark)
            failures_left -= 1
        elif (
            not is_measured
            and arrival_s > max(enough_s, rival_s) + draft.problem.policy.search.requeue_gain_s
        ):
            draft.undo(mark)
            heapq.heappush(queue, (arrival_s, flight, True))
        else:
            left.remove(tile)
            enough_s = max(enough_s, arrival_s)
            times_s = estimates_s[flight] = estimates_s[flight][1:]
            heapq.heappush(queue, (max(arrival_s, times_s[0] if times_s else 2 * NEVER), flight, False))
    return not left


def finish_pipelines(draft: Draft, work: Work) -> Work:
    """Schedule the remaining steps of the tiles that need no new capture, and return the rest of `work`.

    The steps run on a satellite that holds their inputs. If none can run them, they are moved to the merge stage.
    """
    available, merge = dict(work.available), list(work.merge)
    for steps in reversed(work.unfinished):
        if (made := _place_at_a_holder(draft, steps, replace(work, available=available))) is None:
            merge[:0] = steps
        else:
            available |= {p.step: draft.graph.artifacts[p.step].made_at(p.node, p.end_s) for p in made}
    return replace(work, unfinished=[], available=available, merge=merge)


def readable_s(draft: Draft, work: Work, step: str, node: int) -> int:
    """Return the time from which `node` can read the pieces of `step`'s existing output that it holds."""
    return max(holders.get(node, 0) for holders in work.available[step].holders) + draft.problem.hop_guard_s


def _place_at_a_holder(draft: Draft, steps: list[Step], work: Work) -> list[PlacedStep] | None:
    """Schedule `steps` on a satellite that has all their inputs, preferring the one in the old plan.

    Return the scheduled steps, or None if they fit on no such satellite.
    """
    problem, names = draft.problem, [step.id for step in steps]
    reads = [name for step in steps for name in step.inputs if name not in names]
    nodes = set.intersection(*(set(holders) for name in reads for holders in work.available[name].holders))
    old_node, mark, size_mb = work.old_nodes.get(names[0]), draft.mark(), draft.graph.total_mb(steps)
    for node in sorted(nodes, key=lambda node: (node != old_node, problem.commanded_s[node], node)):
        here_s = {name: readable_s(draft, work, name, node) for name in reads}
        if draft.compute(names, node, here_s) and draft.hold(names[-1], node, size_mb, problem.now_s):
            return draft.steps[mark.steps :]
        draft.undo(mark)
    return None


def _hardest_first(scene: SceneEstimate, estimates_s: dict[int, list[int]]) -> list[int]:
    """Return the scene's tile indexes, starting with those that the fewest of the earliest overflights can see.

    Among equals, the tile with the larger output comes first.
    """
    count = len(scene.pipelines)
    likely = sorted((time_s, flight) for flight, times_s in estimates_s.items() for time_s in times_s)
    views = [scene.windows(flight) for _, flight in likely[:count]]
    return sorted(
        range(count), key=lambda i: (sum(i in view for view in views), -scene.pipelines[i].export_mb)
    )


def _after_capture(
    draft: Draft, pipeline: TilePipeline, aggregator: int, enough_s: int, by_s: int, here_s: dict[str, int]
) -> int:
    """Schedule the processing, storage and transfer of `pipeline`, whose capture is the last step in `draft`.

    Return when its outputs reach `aggregator`, or NEVER if something does not fit.
    """
    problem, artifacts = draft.problem, draft.graph.artifacts
    first, capture = len(draft.steps) - 1, draft.steps[-1]
    node, made_s = capture.node, {capture.step: capture.end_s}
    if not draft.compute((step.id for step in pipeline.steps), node, made_s):
        return NEVER
    steps = draft.steps[first:]
    if problem.is_large(pipeline.size_mb):
        # After a fault, a pipeline's data may stay on the satellite longer than reserved. A large pipeline would then
        # leave no room for the next pipeline's step, whose data would stay too long in turn. So a large pipeline
        # reserves the storage for all its steps from the start of its capture.
        steps = [placed._replace(start_s=capture.start_s) for placed in steps]

    def hold(purpose: int, end_s: int | None = None) -> bool:
        chosen = (p for p in steps if (p.step in pipeline.exports) == (purpose == HOLD))
        return all(
            draft.hold(p.step, node, artifacts[p.step].size_mb, p.start_s, end_s, purpose) for p in chosen
        )

    if node == aggregator:
        if not hold(HOLD_INTERMEDIATE):
            return NEVER
        here_s.update({step: made_s[step] for step in pipeline.exports})
        return max(made_s.values())
    if not hold(HOLD):
        return NEVER
    saved_s = arrival_s = 0
    for step in pipeline.exports:
        flow = draft.send(step, artifacts[step].pieces, {node: made_s[step]}, aggregator, enough_s, by_s)
        if flow is None:
            return NEVER
        here_s[step] = flow.arrival_s + problem.hop_guard_s
        saved_s, arrival_s = max(saved_s, flow.saved_s()), max(arrival_s, flow.arrival_s)
    return arrival_s if hold(HOLD_INTERMEDIATE, saved_s + problem.policy.transfers.release_s) else NEVER
