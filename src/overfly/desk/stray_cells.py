"""Deletes the products of shared tiles that no pool has discarded, as when their clerk was lost.

Ground control deletes no product that a job under way reads. A part that asks for a cell which has just gone is
refused, and takes captures of its own. So this need not know which pool a cell belongs to.
"""

from overfly.desk.ground_control import GroundControl
from overfly.model.calls.principal import POOL

IDLE_S = 3600
"""A cell's product is left to its pool for this long. It is also the time between two searches."""


async def delete_strays(ground: GroundControl, since_s: float, now_s: float) -> float:
    """Look at the cells that were submitted from `since_s` on. Return the time before which none needs another look."""
    settled_s = (
        now_s - IDLE_S
    )  # A cell is listed only once it is admitted, which is later than its submission.
    async for cell in ground.jobs_of(POOL.owner, since_s):
        if cell.ended and (cell.removed or cell.status != "delivered"):
            continue
        is_idle = cell.ended and (cell.ended_s or 0) + IDLE_S <= now_s
        if not (is_idle and await ground.delete_product(cell.key, POOL)):
            settled_s = min(settled_s, cell.submitted_s)
    return max(since_s, settled_s)
