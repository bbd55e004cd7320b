"""Turns submissions away at their own site while the leader is overloaded, since each try costs the leader time.

Clients try again until they are answered. So the tries grow with the backlog, and would soon be all that the leader
does. Once a leader that is behind has left a sender's try undecided, each further try needs a *credit*. A decided try
earns two, and an undecided one halves what is left. One try in each round needs none. The leader so gets about two
tries for each that it decides, however many clients wait.

Each sender has credits of its own, and again for its urgent jobs, as at `sequencer/admission/intake.py`.
"""

from collections import OrderedDict
from dataclasses import dataclass
from typing import NamedTuple

from overfly.ground.network.membership import Membership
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


class _Waiting(NamedTuple):
    tried_s: float
    """When its client may first have tried."""
    seen_s: float


class Gate:
    def __init__(self, clock: Clock, membership: Membership) -> None:
        self._clock, self._membership = clock, membership
        self._lanes: dict[tuple[str, str], _Lane] = {}
        self._waiting = OrderedDict[tuple[str, str], _Waiting]()
        """The jobs that have been turned away here, by sender and key, with the latest last."""

    def lets_in(self, sender: str, job: Job) -> bool:
        """Count a try, and return whether it may go to the leader."""
        self._forget_the_past()
        if (lane := self._lanes.get((sender, job.priority))) is None:
            return True
        now_s, first_tries = self._clock.now(), self._membership.first_tries
        if lane.credits or now_s >= lane.passed_s + ROUND_WALL_S * self._clock.speed:
            lane.credits, lane.passed_s = max(0, lane.credits - 1), now_s
            return True
        lane.turned_away_s = now_s
        # Other sites may have turned it away before.
        before_s = max(first_tries.unseen(now_s)[0], min(now_s - lane.since_s, first_tries.retry_s))
        known = self._waiting.pop((sender, job.key), None)
        self._waiting[sender, job.key] = _Waiting(known.tried_s if known else now_s - before_s, now_s)
        return False

    def tried_s(self, sender: str, job: Job) -> float | None:
        """Return when the client may first have tried, if the job has been turned away here."""
        waiting = self._waiting.get((sender, job.key))
        return waiting.tried_s if waiting else None

    def note(self, sender: str, job: Job, answer: Answer) -> None:
        """Take in what has come of a try that went to the leader."""
        now_s, lead, name = self._clock.now(), self._membership.lead, (sender, job.priority)
        lane = self._lanes.get(name)
        if answer.code != 503:
            self._waiting.pop((sender, job.key), None)
            if lane:
                lane.credits += CREDITS_EARNED
        elif lane:
            lane.credits, lane.turned_away_s = lane.credits // 2, now_s
        elif lead and lead.is_behind:
            self._lanes[name] = _Lane(now_s, now_s, now_s)

    def _forget_the_past(self) -> None:
        now_s, retry_s = self._clock.now(), self._membership.first_tries.retry_s
        since_s = now_s - LEADER_WALL_S * self._clock.speed
        self._lanes = {name: lane for name, lane in self._lanes.items() if lane.turned_away_s > since_s}
        while self._waiting and next(iter(self._waiting.values())).seen_s < now_s - retry_s:
            self._waiting.popitem(last=False)
