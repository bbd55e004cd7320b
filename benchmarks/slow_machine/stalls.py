"""A slow machine of satellites, for the simulator. Each of them stalls once in every period, for a random time."""

import random
from collections.abc import Iterable, Sequence
from functools import partial

from overfly.simulation import radios
from overfly.simulation.world import World

PERIOD_S = 60
Row = tuple[str, str, float, float, float]


class SlowMachine:
    """A stall delays timers and the opening of contacts. It cuts no open contact, and loses nothing."""

    def __init__(
        self, world: World, names: Iterable[str], from_s: float, until_s: float, longest_s: float
    ) -> None:
        self._world, self._stalls = world, dict[str, list[tuple[float, float]]]()
        for node in sorted(names):
            for period in range(int((until_s - from_s) // PERIOD_S)):
                rng = random.Random(f"{node}/{period}")
                start_s = from_s + (period + rng.random()) * PERIOD_S
                end_s = start_s + rng.uniform(0, longest_s)
                self._stalls.setdefault(node, []).append((start_s, end_s))
                world.timeline.at(start_s, partial(self._stall, node, end_s))
        self._open, world.radios._open = world.radios._open, self._open_when_awake

    def _stall(self, node: str, until_s: float) -> None:
        if (machine := self._world.machines.get(node)) and machine.running:
            machine.stay_busy(until_s - max(self._world.timeline.now_s, machine._busy_until_s))

    def _awake_s(self, node: str, now_s: float) -> float:
        return max([now_s, *(end_s for start_s, end_s in self._stalls.get(node, ()) if start_s <= now_s)])

    def _open_when_awake(self, rows: Sequence[Row], *, first: bool = True) -> None:
        now_s, ready = self._world.timeline.now_s, []
        for row in rows:
            a, b, start_s, end_s, _ = row
            if (up_s := max(self._awake_s(a, now_s), self._awake_s(b, now_s))) == now_s:
                ready.append(row)
                continue
            if is_missed := first and up_s > start_s + radios.NEVER_UP_S:
                self._report_missed(row, a, b)
                self._report_missed(row, b, a)
            if up_s + 1 < end_s:
                again = partial(self._open_when_awake, [row], first=first and not is_missed)
                self._world.timeline.at(int(up_s) + 1.5, again)
        self._open(ready, first=first)

    def _report_missed(self, row: Row, node: str, peer: str) -> None:
        """As on a real host, an end that has stalled itself blames nobody."""
        (a, b, start_s, end_s, mbps), now_s = row, self._world.timeline.now_s
        if self._awake_s(node, now_s) == now_s and (machine := self._world.machines.get(node)):
            end = radios.End(machine, radios.Contact(peer, start_s, end_s, mbps), (a, b, start_s))
            machine.at(
                start_s + radios.NEVER_UP_S, partial(self._world.radios._report_down, end, broken=True)
            )
