"""The invariant that bounds copies: a piece that has more holders than the policy allows loses them again soon."""

from collections.abc import Iterator

from overfly.ground.records.schema import LIVE, decode_live
from overfly.model.jobs.plan import Output
from overfly.satellite.core import SatelliteCore
from overfly.simulation.world import World

SURPLUS_LIMIT_S = 3 * 3600
"""How long a surplus may last while the ground is whole and no node fails or returns.

The check allows as long for a missing copy. In a sparse fleet, a report and an order can each take over an hour.
"""


class CopyBound:
    """Watches how many satellites keep each piece of a live job, besides those that its plan has read or send it."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._working: set[str] = set()
        self._since_s: dict[tuple[Output, int], float] = {}

    def breaches(self) -> Iterator[str]:
        world, now_s = self._world, self._world.timeline.now_s
        working = {n for n, m in world.machines.items() if m.running and n not in world.radios.off_air}
        is_cut = world.terrestrial.isolated or world.terrestrial.cuts
        is_ground_whole = working.issuperset(world.fleet.sites) and not is_cut
        if working != self._working or not is_ground_whole:
            self._working, self._since_s = working, {}
        surplus = dict(self._surplus())
        self._since_s = {piece: self._since_s.get(piece, now_s) for piece in surplus}
        for (output, index), since_s in self._since_s.items():
            if now_s > since_s + SURPLUS_LIMIT_S:
                yield f"piece {index} of {output} has been on {sorted(surplus[output, index])} since {since_s:.0f} s"

    def _surplus(self) -> Iterator[tuple[tuple[Output, int], set[str]]]:
        holders: dict[tuple[Output, int], set[str]] = {}
        for name in self._working:
            if isinstance(core := self._world.machines[name].core, SatelliteCore):
                for held in (held for held in core.store.everything() if held.resting):
                    holders.setdefault((held.piece.output, held.piece.index), set()).add(name)
        most = self._world.fleet.policy.repair.max_copies
        for (output, index), nodes in holders.items():
            if len(nodes) > most and (entry := self._world.cluster.get(LIVE + output.job)):
                plan = decode_live(entry.value).plan
                users = {task.node for task in plan.tasks if output in task.inputs}
                users.update(t.source for t in plan.transfers if t.output == output and index in t.pieces)
                if len(nodes - users) > most:
                    yield (output, index), nodes
