"""Turns submissions away at their own site while the leader is overloaded, since each try costs the leader time.

Clients try again until they are answered. So the tries grow with the backlog, and would soon be all that the leader
does. Once a leader that is behind has left a sender's try undecided, each further try needs a *credit*. A decided try
earns two, and an undecided one halves what is left. One try in each round needs none. The leader so gets about two
tries for each that it decides, however many clients wait.

Each sender has credits of its own, and again for its urgent jobs, as at `sequencer/admission/intake.py`.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from overfly.ground.network.membership import Membership
from overfly.ground.network.turned_away import TurnedAway
from overfly.model.job import Answer, Job
from overfly.model.ports import Clock
from overfly.model.timeouts import LEADER_WALL_S, ROUND_WALL_S

CREDITS_EARNED = 2


@dataclass
class _Lane:
    since_s: float
    turned_away_s: float
    """When a try was last left undecided, here or by the leader. The lane ends soon after."""
    passed_s: float
    credits: int = 0


class Gate:
    def __init__(self, clock: Clock, membership: Membership) -> None:
        self._clock, self._membership = clock, membership
        self._lanes: dict[tuple[str, str], _Lane] = {}
        self._untold = TurnedAway()
        """The jobs that this site has turned away since it last passed a try to the leader."""

    def lets_in(self, sender: str, job: Job) -> bool:
        """Count a try, and return whether it may go to the leader."""
        self._forget_the_past()
        if (lane := self._lanes.get((sender, job.priority))) is None:
            return True
        now_s = self._clock.now()
        if lane.credits or now_s >= lane.passed_s + ROUND_WALL_S * self._clock.speed:
            lane.credits, lane.passed_s = max(0, lane.credits - 1), now_s
            return True
        lane.turned_away_s = now_s
        return False

    def note_turned_away(self, marks: Iterable[int], ago_s: float) -> None:
        self._untold.add(dict.fromkeys(marks, ago_s), self._clock.now(), self._membership.first_tries.retry_s)

    def hand_over_turned_away(self) -> dict[int, float]:
        return self._untold.hand_over(self._clock.now())

    def note(self, sender: str, job: Job, answer: Answer) -> None:
        """Take in what has come of a try that went to the leader."""
        now_s, lead, name = self._clock.now(), self._membership.lead, (sender, job.priority)
        lane = self._lanes.get(name)
        if answer.code != 503:
            if lane:
                lane.credits += CREDITS_EARNED
        elif lane:
            lane.credits, lane.turned_away_s = lane.credits // 2, now_s
        elif lead and lead.is_behind:
            self._lanes[name] = _Lane(now_s, now_s, now_s)

    def _forget_the_past(self) -> None:
        since_s = self._clock.now() - LEADER_WALL_S * self._clock.speed
        self._lanes = {name: lane for name, lane in self._lanes.items() if lane.turned_away_s > since_s}
