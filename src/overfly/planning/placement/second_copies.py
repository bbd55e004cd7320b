"""Plans second copies of step outputs. They are scheduled last, so that they never delay a step.

An output that is transferred has two copies after its first hop, because the source keeps its own. An output that
stays where it was made, or waits long for its first hop, also gets a *backup*: a copy on any neighbour with room. A
station's neighbours are the other stations.

A backup must gain time to be worth its link time. Only an output that the old plan protected is owed one in any case,
since its second copy may have been lost. Another job's product needs none, since it can be taken again.
"""

from overfly.model.jobs.artifact import Holders
from overfly.model.jobs.job import PRODUCT
from overfly.planning.placement.draft import Draft
from overfly.planning.problem.job_graph import Work
from overfly.planning.routing.search import ANY_NEIGHBOUR
from overfly.planning.routing.transfers import ENDS, RECEIVER
from overfly.resources.timelines import NEVER


def place_backups(draft: Draft, work: Work, delivery_s: int) -> set[str]:
    """Add transfers to `draft` that copy outputs with only one holder to a neighbour.

    Return the steps, apart from the one that makes the product, whose outputs will then have two holders.
    """
    graph, ground, gain_s = draft.graph, draft.problem.ground, draft.problem.policy.transfers.backup_gain_s
    artifacts, product = draft.artifacts(work.lasting), graph.job.product
    first_hop_s: dict[tuple[str, int], int] = {}
    relays: dict[str, Holders] = {}
    for flow in draft.flows:
        for batch, route in zip(flow.batches, flow.routes(), strict=True):
            first_hop_s.update(((flow.step, piece), route[0][ENDS]) for piece in batch if not flow.is_second)
            # A relay deletes what it passes on, so it cannot keep the backup. To exclude it, list it as a source that
            # is never ready: the search then neither sends from it nor routes to it.
            relays.setdefault(flow.step, {}).update((hop[RECEIVER], NEVER // 2) for hop in route[:-1])
    product_saved_s = max(
        first_hop_s.get((product, piece), delivery_s) for piece in graph.artifacts[product].pieces
    )
    placed = {placed.step for placed in draft.steps}
    exports = [step for pipeline in graph.pipelines.values() for step in pipeline.exports if step in placed]
    # A tile that goes down half processed stays needed, since what a station makes of it has only one holder.
    satellites = draft.problem.satellites
    landed = [flow.step for flow in draft.flows if flow.goal >= satellites and flow.step != product]
    landed = [step for step in landed if graph.job.step[step].op != PRODUCT]
    steps = dict.fromkeys([*work.to_protect, *exports, *landed, *([product] if product in placed else [])])
    progress = draft.problem.request.progress
    owed = {output.step for output in progress.plan.protected} - placed if progress else set()
    for step in steps:
        by_s = {}
        for piece, holders in enumerate(artifacts[step].holders):
            if (step, piece) in first_hop_s:
                by_s[piece] = first_hop_s[step, piece] - gain_s
            elif len(holders) == 1 and ground not in holders:
                by_s[piece] = delivery_s if step in owed else product_saved_s - gain_s
        in_orbit = [
            {node: t for node, t in holders.items() if node != ground} for holders in artifacts[step].holders
        ]
        exposed = [piece for piece in by_s if by_s[piece] > min(in_orbit[piece].values())]
        for pieces, holders in artifacts[step].held_by(in_orbit).grouped(exposed):
            limit_s = max(by_s[piece] for piece in pieces)
            draft.send(step, pieces, relays.get(step, {}) | holders, ANY_NEIGHBOUR, by_s=limit_s)
    artifacts = draft.artifacts(work.lasting)
    return {
        step
        for step in steps
        if step != product and all(len(holders) > 1 for holders in artifacts[step].holders)
    }
