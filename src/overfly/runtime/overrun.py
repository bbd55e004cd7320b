"""Detects a host that cannot keep up with the clock. A node reports it, and the supervisor slows the clock for all.

- A node overruns when a timer fires later than the guard times allow. Time for which it was stopped by a signal does
  not count, since that is a fault and not a slow host.
- A brief lag costs no speed. The clock is slowed only once many nodes have lagged for a while, or one has for longer.
  Once they keep up again, it speeds up in growing steps.
- Overload makes work of its own, such as repairs. So the clock comes straight back only to a *ceiling*, a little below
  the speed at which nodes lagged. The ceiling rises slowly at first, and faster the longer nobody lags.
- Slowing takes seconds, which are hours at a speed far beyond the host. So the clock starts no faster than
  `GUARDED_SPEED`, and rises above that only in small steps.
- A leader's work comes in bursts, and it has no access window to miss. So a station's overrun is reported like any
  other, but slows the clock only if it is longer than `leader_tolerance_s`.
- That does not hold where steps run on the ground. A station then has slots on its line and its processors, which a lag
  loses, and each repair makes the leader lag more. So there a short lag counts, and one that loses slots counts more.
- A station that lags for so long in wall time that it counts as silent causes elections and spares, and so more lag.
  That slows the clock at once, whatever its speed, and the clock then does not speed up again for a while.
- A node that is too busy even to report its lag is seen by the supervisor: it is overdue, and wants a processor.
- A queue makes no timer late, so a site also lags while a job has waited for a planner, or a report to be read, for
  longer than the policy's `slow_clock_backlog_s`.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence

import psutil
from msgspec.structs import replace

from overfly.model.fleets.fleet import Fleet, Settings
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.overruns import OverrunReports, tolerance_s
from overfly.model.timeouts import ROUND_WALL_S, SILENT_WALL_S
from overfly.runtime.clock import MissionClock

GUARDED_SPEED = 120
"""The highest clock speed for which the guard times in a fleet file are long enough without being scaled up."""

ROUNDS = 10
MANY_SHARE = 0.1
MANY_ROUNDS = 4
ONE_ROUNDS = 7
"""The clock slows if a single node has lagged in this many of the last `ROUNDS` rounds.

It also slows if at least `MANY_SHARE` of all nodes have lagged in `MANY_ROUNDS` of those rounds.
"""
LOST_SLOT_ROUNDS = 3
"""A station's lag that is long enough to lose its slots counts for at least this many rounds."""
WARY_ROUNDS, WARY_SHARE = 30, 0.1
"""For so long after a lag that counts for all `ROUNDS`, the clock does not speed up past this share of its speed."""
SLOWER, FASTER, FASTEST = 0.8, 1.1, 2.0
SLOWEST_SHARE = 0.01
CEILING_SHARE, CREEP = 0.85, 1.001
"""The ceiling is this share of the speed at which nodes lagged. In the nth calm round since, it gains `CREEP**n`."""
PATIENT_ROUNDS = 3
"""Below half of the ceiling, the clock is slowed only once in so many rounds, since a backlog takes time to clear."""


def ground_tolerance_s(settings: Settings) -> float:
    """Return how late a station's timer may fire where steps run on the ground.

    A slot is lost after `ON_TIME_S`, to which the stations at both ends of a line may each add their lag.
    """
    return min(tolerance_s(settings), ON_TIME_S / 2)


def leader_tolerance_s(settings: Settings) -> float:
    """Return how late a station's timer may fire in any other fleet, before the lag counts toward slowing the clock.

    This can exceed the command guard time, because a leader that runs late plans further ahead.
    """
    return 2 * settings.command_guard_s


def guarded_for(fleet: Fleet, speed: float) -> Fleet:
    """Return `fleet` with its guard times lengthened for a clock that runs at `speed`.

    A host's delays are in wall time, so they take more mission time at a higher speed. The guard times stop growing at
    the margin that the contact plan has left for them.
    """
    settings = fleet.settings
    most = fleet.margin_s / tolerance_s(settings)
    factor = max(1.0, min(speed / GUARDED_SPEED, most))
    names = (name for name in Settings.__struct_fields__ if name.endswith("_guard_s"))
    longer = {name: factor * getattr(settings, name) for name in names}
    # Rounding time slots to whole seconds leaves about half a second more between two steps. That gap does not scale
    # with the factor, so add the difference to the guard.
    longer["step_guard_s"] += (factor - 1) / 2
    return replace(fleet, settings=replace(settings, **longer))


def wants_processor(pid: int) -> bool:
    """Return whether a process is running or ready to run, and not stopped, waiting or gone."""
    try:
        return bool(psutil.Process(pid).status() == psutil.STATUS_RUNNING)
    except psutil.Error:
        return False


class OverrunWatch:
    """Watches one node's timers for lateness."""

    def __init__(
        self,
        clock: MissionClock,
        settings: Settings,
        jobs: Callable[[], Iterable[str]],
        report: Callable[[float, list[str]], None],
        count: Callable[[float], None],
        *,
        on_ground: bool = False,
        has_slots: bool = False,
    ) -> None:
        """Start watching `clock` for late timers.

        `count` is called with the length, in the governor's rounds, of each lag that counts toward slowing the clock.
        `report` is as in `OverrunReports`. A station `has_slots` in a fleet that may process on the ground.
        """
        self._count = count
        self._on_ground, self._has_slots = on_ground, has_slots
        self._uncounted_s = leader_tolerance_s(settings) if on_ground and not has_slots else 0.0
        self._clock = clock
        self._tolerance_s = ground_tolerance_s(settings) if has_slots else tolerance_s(settings)
        self._reports = OverrunReports(jobs, report)
        self._checked_s = -math.inf
        clock.watch(self._tolerance_s, self._late)

    def _late(self, due_s: float) -> None:
        now_s = self._clock.now()
        if due_s <= self._checked_s:
            return
        self._checked_s = now_s
        rounds = (now_s - due_s) / self._clock.speed / ROUND_WALL_S
        if self._on_ground and rounds * ROUND_WALL_S > SILENT_WALL_S:
            self._count(max(rounds, ROUNDS))
        elif now_s - due_s > self._uncounted_s:
            has_lost_slots = self._has_slots and now_s - due_s > ON_TIME_S
            self._count(max(rounds, LOST_SLOT_ROUNDS) if has_lost_slots else rounds)
        self._reports.note(due_s, now_s)


class Governor:
    """Slows the clock while nodes lag behind it, and speeds it up once they keep up. It runs every `ROUND_WALL_S`."""

    def __init__(self, full_speed: float, nodes: int) -> None:
        self.speed, self._full_speed = min(full_speed, GUARDED_SPEED), full_speed
        self._lags: Sequence[float] = [0] * nodes
        self._rounds: deque[set[int]] = deque(maxlen=ROUNDS)
        """The nodes that lagged in each of the latest rounds."""
        self._step = 1.0
        self._wary_rounds = 0
        self._ceiling, self._floor = full_speed, min(full_speed, GUARDED_SPEED) * SLOWEST_SHARE
        self._slowed_rounds = self._calm_rounds = 0
        """For how many rounds the clock has been slowing, and for how many it has been free to speed up."""

    def round(self, lags: Sequence[float], stuck: Iterable[int] = ()) -> float:
        """Return the clock's speed for the next round. `lags` has the total length of each node's lags, in rounds.

        A node can report a lag only once it is over, so a long one counts for the earlier rounds that it spanned too.
        Until then, the node is among those that are `stuck`.
        """
        self._lags = [*self._lags, *[0] * (len(lags) - len(self._lags))]  # Nodes may have joined.
        lagging = {node for node, count in enumerate(lags) if count > self._lags[node]}
        self._rounds.append(lagging)
        self._wary_rounds -= 1
        for node in lagging:
            spanned = max(1, round(lags[node] - self._lags[node]))
            for nodes in list(self._rounds)[-spanned:]:
                nodes.add(node)
            if spanned >= ROUNDS:
                self._wary_rounds = WARY_ROUNDS
        self._lags = lags
        lagging.update(stuck)
        many = max(2, MANY_SHARE * len(lags))
        of_many = sum(len(nodes) >= many for nodes in self._rounds)
        of_each = Counter(node for nodes in self._rounds for node in nodes)
        step, self._step = self._step, 1.0
        if (len(lagging) >= many and of_many >= MANY_ROUNDS) or any(
            of_each[n] >= ONE_ROUNDS for n in lagging
        ):
            self._slow_down()
        elif len(lagging) < many and all(of_each[node] < MANY_ROUNDS for node in lagging):
            self._speed_up(step)
        return self.speed

    def _slow_down(self) -> None:
        if not self._slowed_rounds:
            # A lag far below the ceiling is what the last overload left behind, and says little about the host.
            is_recovering = self._calm_rounds < ROUNDS
            borne = max(self.speed, CEILING_SHARE * self._ceiling) if is_recovering else self.speed
            self._ceiling = max(self._floor, CEILING_SHARE * min(borne, max(GUARDED_SPEED, self.speed)))
        self._slowed_rounds, self._calm_rounds = self._slowed_rounds + 1, 0
        if self.speed > self._ceiling / 2 or self._slowed_rounds % PATIENT_ROUNDS == 0:
            self.speed = max(self.speed * SLOWER, self._floor)
            self._ceiling = min(self._ceiling, 3 * self.speed)

    def _speed_up(self, step: float) -> None:
        self._slowed_rounds, self._calm_rounds = 0, self._calm_rounds + 1
        if self._ceiling < self._full_speed:
            self._ceiling = min(self._ceiling * CREEP**self._calm_rounds, self._full_speed)
        self._step = min(step * FASTER, FASTEST)
        cautious = max(GUARDED_SPEED, self.speed * FASTER)
        if self._wary_rounds > 0:
            self._step, cautious = FASTER, max(self.speed, WARY_SHARE * self._full_speed)
        self.speed = min(self.speed * self._step, cautious, self._ceiling)
