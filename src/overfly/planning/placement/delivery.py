"""Brings a job's product to where it counts as delivered.

Where the lines between stations are not limited, that is any station, since the stations then pass it on by themselves.
Otherwise the plan books its way to two sites, which it chooses one after the other. A site that makes the product, or
has most of it, is one. The other is the site that is best to reach, over a line or by a second pass. A job that
names its sites has its product brought to each of those that the plan may use.
"""

from collections.abc import Iterator

import numpy as np

from overfly.model.jobs.artifact import Artifact, Holders
from overfly.planning.placement.draft import Draft
from overfly.planning.routing.search import search
from overfly.planning.routing.transfers import RECEIVER
from overfly.resources.timelines import NEVER

_PIECES_TOGETHER = 6
"""Pieces that are still arriving are passed on this many at a time, which saves route searches."""


def deliver(draft: Draft, by_s: int) -> int:
    """Route the product to the ground, unless that is done, and return when it is delivered.

    Return NEVER if that would be after `by_s`. The caller must then undo what was added.
    """
    problem, product = draft.problem, draft.graph.job.product
    if not problem.stations.lanes:
        down_s = draft.bring(product, problem.ground, 0, by_s)
        return down_s - problem.hop_guard_s if down_s < NEVER else NEVER
    is_site, index = problem.stations.is_site, problem.fleet.index
    wanted = {index[name] for name in draft.graph.job.sites if is_site[index[name]]}
    while len(sites := draft.brought_to(product)) < 2 or not wanted <= sites.keys():
        artifact = draft.artifact(product)
        choices = wanted - sites.keys() or set(is_site.nonzero()[0].tolist()) - sites.keys()
        if (site := _next_site(draft, artifact, sorted(choices), by_s)) is None:
            return NEVER
        here_s = max(holders.get(site, 0) for holders in artifact.holders)
        for pieces, holders in _runs(artifact, site):
            if not (
                flow := draft.send(product, pieces, _relays(draft) | holders, site, 0, by_s, bool(sites))
            ):
                return NEVER
            here_s = max(here_s, flow.arrival_s)
        draft.note_arrival(product, site, here_s)
    return max(sites.values()) - problem.hop_guard_s


def _next_site(draft: Draft, product: Artifact, choices: list[int], by_s: int) -> int | None:
    """Return the best of `choices` for one more copy of the product, or None if none can be reached by `by_s`."""
    tier, problem, is_site = draft.tier, draft.problem, np.zeros_like(draft.problem.stations.is_site)
    is_site[choices] = True
    missing = {site: len(product.missing_at(site)) for site in choices}
    if not missing:
        return None
    if missing[fullest := min(missing, key=missing.__getitem__)] <= product.piece_count / 2:
        return fullest
    # The last piece to be ready decides when the job is delivered.
    holders = max(
        (holders for holders in product.holders if fullest not in holders), key=lambda h: min(h.values())
    )
    net = tier.net._replace(stations=problem.stations._replace(is_site=is_site))
    sources, batches_mb = (
        problem.sources(_relays(draft) | holders),
        problem.batches_mb([draft.graph.job.product]),
    )
    limit_s = min(by_s, tier.limit_s)
    site = search(net, tier.timelines, *sources, problem.ground, batches_mb[0], 0, limit_s, NEVER)
    if site >= 0:
        return site
    return fullest if missing[fullest] < product.piece_count or limit_s == tier.limit_s else None


def _runs(product: Artifact, site: int) -> Iterator[tuple[list[int], Holders]]:
    """Yield the pieces that `site` lacks, in runs that have the same holders, and from when each has the whole run."""
    for pieces, holders in product.by_holders(product.missing_at(site)):
        is_at_rest = all(product.holders[piece] == holders for piece in pieces)
        each = len(pieces) if is_at_rest else _PIECES_TOGETHER
        for i in range(0, len(pieces), each):
            yield from product.by_holders(pieces[i : i + each])


def _relays(draft: Draft) -> Holders:
    """Return the satellites that already relay the product, as sources that are never ready, so that no route uses one.

    A relay that receives a piece a second time would forget the first of its two routes.
    """
    flows = (flow for flow in draft.flows if flow.step == draft.graph.job.product)
    nodes = (node for flow in flows for node in flow.hops[:, RECEIVER].tolist())
    return {node: NEVER // 2 for node in nodes if node < draft.problem.satellites}
