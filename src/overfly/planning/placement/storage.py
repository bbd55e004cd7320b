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
    for step, node, start_s, *_ in steps:
        end_s, purpose = None, HOLD
        may_stay = (
            graph.job.if_cloudy == "deliver_best" and graph.job.step[step].max_cloud_percent is not None
        )
        if step not in graph.exports and step not in saved_s and not may_stay:
            made = [placed.step for placed in steps if placed.node == node]
            results_s = [
                saved_s.get(name, NEVER) for name in made if name in saved_s or name in graph.exports
            ]
            purpose, unneeded_s = HOLD_INTERMEDIATE, max(results_s, default=NEVER)
            end_s = unneeded_s + problem.policy.transfers.release_s if unneeded_s < NEVER else None
        if pipeline and problem.is_large(pipeline.size_mb):
            # After a fault, a pipeline's data may stay on the satellite longer than reserved. A large pipeline would
            # then leave no room for the next pipeline's step, whose data would stay too long in turn. So a large
            # pipeline reserves the storage for all its steps from the start of its capture.
            start_s = steps[0].start_s
        if not draft.hold(step, node, graph.artifacts[step].size_mb, start_s, end_s, purpose):
            return False
    for flow in flows:
        size_mb = graph.artifacts[flow.step].size_of(sum(map(len, flow.batches)))
        from_s = max(problem.now_s, min([flow.leaves_s - 1, *(placed.start_s for placed in steps[:1])]))
        if not draft.hold(flow.step, flow.goal, size_mb, from_s):
            return False
    return True
