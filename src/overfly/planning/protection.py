"""Second copies. They are booked last, so that no step ever waits for one.

An output that is shipped is saved by its first hop, since the source keeps its own. One that stays where it
was made, or waits long for that hop, is also sent to a *keeper*: any neighbour with room.
"""

from overfly.planning.draft import Draft, alike
from overfly.planning.search import KEEPER
from overfly.planning.shipping import ENDS, RECEIVER
from overfly.planning.timeline import NEVER
from overfly.planning.work import Holders, Work

WORTHWHILE_S = 1200
"""A backup is booked if it ends the exposure at least this much sooner."""


def protect(draft: Draft, work: Work, delivery_s: int) -> set[str]:
    """Returns the steps, other than the product's, whose outputs are now kept at two holders."""
    shape, ground = work.shape, draft.situation.ground
    held = draft.holders(work.stock)
    first_hop_s: dict[tuple[str, int], int] = {}
    relays: dict[str, Holders] = {}
    for sending in draft.sendings:
        for lot, route in zip(sending.lots, sending.routes(), strict=True):
            first_hop_s.update(((sending.step, piece), route[0][ENDS]) for piece in lot)
            # A relay lets go of what it passes on, so it cannot also be the keeper.
            relays.setdefault(sending.step, {}).update((hop[RECEIVER], NEVER // 2) for hop in route[:-1])
    product = shape.job.product
    product_saved_s = max(first_hop_s.get((product, piece), delivery_s) for piece in shape.pieces[product])
    placed = {run.step for run in draft.runs}
    exports = [step for strand in shape.strands.values() for step in strand.exports if step in placed]
    guarded = dict.fromkeys([*work.to_protect, *exports, *([product] if product in placed else [])])
    for step in guarded:
        by_s = {}
        for piece, holders in enumerate(held[step]):
            if (step, piece) in first_hop_s:
                by_s[piece] = first_hop_s[step, piece] - WORTHWHILE_S
            elif len(holders) == 1 and ground not in holders:
                by_s[piece] = product_saved_s - WORTHWHILE_S if step in placed else delivery_s
        in_orbit = [{node: t for node, t in holders.items() if node != ground} for holders in held[step]]
        exposed = [piece for piece in by_s if by_s[piece] > min(in_orbit[piece].values())]
        for pieces, holders in alike(in_orbit, exposed):
            limit_s = max(by_s[piece] for piece in pieces)
            draft.send(step, pieces, relays.get(step, {}) | holders, KEEPER, by_s=limit_s)
    held = draft.holders(work.stock)
    return {step for step in guarded if step != product and all(len(holders) > 1 for holders in held[step])}
