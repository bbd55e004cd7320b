"""Chooses the satellite that merges a job's tiles, by scheduling the whole job for each of the best candidates."""

from overfly.planning.candidates.ranking import Candidate, Ranking
from overfly.planning.placement.draft import Additions, Draft
from overfly.planning.placement.pipelines import place_scene, readable_s
from overfly.planning.problem.job_graph import Work
from overfly.resources.timelines import NEVER


def place_best(draft: Draft, work: Work, ranking: Ranking, from_s: int) -> int | None:
    """Schedule `work` for each of the best aggregators in `ranking`, and keep the best schedule in `draft`.

    Return its delivery time, or None if no schedule fits. `from_s` is the earliest time at which any input exists,
    and so when the aggregator may first need storage.
    """
    policy, near = draft.problem.policy, draft.tier.range**2
    trials = ranking.breadth * int(
        near * (policy.search.trials + policy.search.trials_per_tile * len(work.pipelines))
    )
    error_s = policy.search.estimate_error_s * near if ranking.breadth > 1 else 0
    best: tuple[float, int, Additions] | None = None
    mark = draft.mark()
    for candidate in ranking.candidates[:trials]:
        if best and candidate.score_s >= best[0] + error_s:
            break
        by_s = NEVER if best is None else int(best[0]) + policy.costs.move_aggregator_s
        if (delivery_s := _place(draft, work, ranking, candidate, from_s, by_s)) is not None:
            score_s = ranking.score_s(candidate.aggregator, delivery_s, draft.costs_s(mark))
            if best is None or score_s < best[0]:
                best = score_s, delivery_s, draft.since(mark)
        draft.undo(mark)
    if best is None:
        return None
    draft.redo(best[2])
    return best[1]


def _place(
    draft: Draft, work: Work, ranking: Ranking, candidate: Candidate, from_s: int, by_s: int
) -> int | None:
    """Add all of `work` to `draft`, with `candidate` as the aggregator.

    Return the delivery time, or None if the work does not fit by `by_s`. After a failure the caller must undo what
    was added.
    """
    problem, node, product, mark = draft.problem, candidate.aggregator, draft.graph.job.product, draft.mark()
    # Reserve the aggregator's storage first. Otherwise the tiles that it captures itself might fill its store.
    sizes_mb = (_incoming_mb(work, node), draft.graph.total_mb(work.merge)) if work.merge else ()
    if not all(draft.hold(product, node, size_mb, from_s) for size_mb in sizes_mb):
        return None
    here_s = _gather(draft, work, candidate, by_s)
    if here_s is None or not all(
        place_scene(draft, scene, candidate, by_s, here_s) for scene in ranking.scenes
    ):
        return None
    if not work.merge:
        return here_s[product] - problem.hop_guard_s
    if not draft.compute((step.id for step in work.merge), node, here_s):
        return None
    inputs_row, outputs_row = mark.rows, mark.rows + 1
    if not work.to_gather:
        draft.postpone(inputs_row, min(placed.start_s for placed in draft.steps[mark.steps :]))
    draft.postpone(outputs_row, min(placed.start_s for placed in draft.steps[-len(work.merge) :]))
    pieces = draft.graph.artifacts[product].pieces
    downlink = draft.send(product, pieces, {node: here_s[product]}, problem.ground, by_s=by_s)
    return downlink.arrival_s if downlink else None


def _incoming_mb(work: Work, aggregator: int) -> float:
    """Return the size of the inputs that the aggregator does not hold yet."""
    size_mb = sum(pipeline.export_mb for pipeline in work.pipelines)
    for artifact in map(work.available.__getitem__, work.to_gather):
        size_mb += artifact.size_of(len(artifact.missing_at(aggregator)))
    return size_mb


def _gather(draft: Draft, work: Work, candidate: Candidate, by_s: int) -> dict[str, int] | None:
    """Route the inputs that already exist to the candidate aggregator, to arrive by `by_s`.

    Return the time from which it can read each input, by step, or None if one has no route.
    """
    node, here_s = candidate.aggregator, {}
    for step in work.to_gather:
        artifact, here_s[step] = work.available[step], readable_s(draft, work, step, node)
        for pieces, holders in artifact.grouped(artifact.missing_at(node)):
            if (flow := draft.send(step, pieces, holders, node, candidate.gathered_s, by_s)) is None:
                return None
            here_s[step] = max(here_s[step], flow.arrival_s + draft.problem.hop_guard_s)
    return here_s
