"""Reserves the storage that newly scheduled steps and transfers need. Relays' is reserved with their routes.

- An output takes room where it is made, from the start of its step. If it is sent, it also takes room at the
  destination, from the start of its branch, since it may arrive early. Both stay until the job ends.
- An *intermediate* output is one that only its own tile pipeline, or only the merge stage that made it, reads. If it
  is never sent, it is deleted once all that its satellite makes from it has a second holder.
- A capture that its job may settle for is reserved until the job ends.
  If it is cloudy, it is saved and cannot be evicted.
"""

from overfly.planning.placement.draft import Draft, Mark
from overfly.resources.timelines import HOLD, HOLD_INTERMEDIATE, NEVER


def reserve_storage(draft: Draft, mark: Mark) -> bool:
    """Reserve room for all that was added to `draft` since `mark`, which is one branch or the merge stage.

    Return whether it fits. If not, the caller must undo to the mark.
    """
    problem, graph = draft.problem, draft.graph
    steps, flows = draft.steps_since(mark), draft.flows[mark.flows :]
    pipeline = graph.pipelines.get(graph.capture_of.get(steps[0].step, "")) if steps else None
    saved_s = {flow.step: flow.saved_s for flow in flows if not flow.is_second}
    is_large = pipeline is not None and problem.is_large(pipeline.size_mb)
    may_settle = graph.job.if_cloudy == "deliver_best"
    unneeded_s: dict[int, int] = {}
    """By node: when all that it makes for others has a second holder."""
    for step, node, *_ in steps:
        if step in saved_s or step in graph.exports:
            unneeded_s[node] = max(unneeded_s.get(node, 0), saved_s.get(step, NEVER))
    for step, node, start_s, *_ in steps:
        end_s, purpose = None, HOLD
        may_stay = may_settle and graph.job.step[step].max_cloud_percent is not None
        if step not in graph.exports and step not in saved_s and not may_stay:
            purpose, saved_by_s = HOLD_INTERMEDIATE, unneeded_s.get(node, NEVER)
            end_s = saved_by_s + problem.policy.transfers.release_s if saved_by_s < NEVER else None
        if is_large:
            # After a fault, a pipeline's data may stay on the satellite longer than reserved. A large pipeline would
            # then leave no room for the next pipeline's step, whose data would stay too long in turn. So a large
            # pipeline reserves the storage for all its steps from the start of its capture.
            start_s = steps[0].start_s
        if not draft.hold(step, node, graph.artifacts[step].size_mb, start_s, end_s, purpose):
            return False
    for flow in flows:
        size_mb = graph.artifacts[flow.step].size_of(sum(map(len, flow.batches)))
        from_s = max(problem.now_s, min(flow.leaves_s - 1, steps[0].start_s if steps else NEVER))
        if not draft.hold(flow.step, flow.goal, size_mb, from_s):
            return False
    return True
