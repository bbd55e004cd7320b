"""Keeps a site's tries at submitting jobs within the leader's credits, so that a crowd costs the leader nothing.

Each answer of the leader says how many more tries it has room for, in all and from that sender. A try holds a credit
until it is answered, and one that finds none is turned away at its own site. So the tries that reach the leader follow
its answers, however many clients wait. Urgent jobs have credits of their own. There are these exceptions:

- Nothing is limited until the leader has answered, nor once its statement is old and no try is open.
- One try in each round needs no credit. It brings a new statement, and evens out the sites' shares.
- A job that already has a place at the leader needs none, since its plan would otherwise go to waste.
- A job that has waited longer than the leader's statement says may overdraw by one, so the oldest go first.
- A job that has waited so long that the leader would refuse it may overdraw by one, so that its client hears that.

The API process keeps the credits for the tries that pass through it, since it turns one away at a tenth of the cost.
The job service keeps them for all others.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from overfly.ground.network.turned_away import mark_of
from overfly.model.jobs.job import Credit, Grant
from overfly.model.timeouts import LEADER_WALL_S, ROUND_WALL_S

_Account = tuple[bool, str | None]
"""Whether the tries are urgent, and their sender, or None for those of all senders."""


@dataclass
class _Statement:
    most: float = math.inf
    """How many tries the account may have open."""
    senior_wall_s: float = -math.inf
    """It may have one more, of a job that was first tried before this time."""
    until_wall_s: float = math.inf
    """Until when this holds even with no try open."""


class Credits:
    def __init__(self, wall_s: Callable[[], float]) -> None:
        self._wall_s = wall_s
        self._open = Counter[_Account]()
        self._stated: dict[_Account, _Statement] = {}
        self._free_wall_s = {False: -math.inf, True: -math.inf}
        """When the next try needs no credit, by whether it is urgent."""
        self._patience, self._awaited = math.inf, set[int]()
        self._tidy_wall_s = -math.inf

    def take(
        self, sender: str, key: str, *, is_urgent: bool, waited_wall_s: float = 0, deadline_s: float = 0
    ) -> bool:
        """Return whether a try may go to the leader. If so, `give_back` must follow."""
        now_wall_s, accounts = self._wall_s(), ((is_urgent, None), (is_urgent, sender))
        is_overdue = waited_wall_s > self._patience * deadline_s * (1 + is_urgent)

        def has_credit(account: _Account) -> bool:
            stated = self._in_force(account, now_wall_s) or _Statement()
            is_senior = now_wall_s - waited_wall_s < stated.senior_wall_s
            return self._open[account] < stated.most + (is_overdue or is_senior)

        if self._awaited and (mark := mark_of(sender, key)) in self._awaited:
            self._awaited.remove(mark)
        elif not all(map(has_credit, accounts)):
            if now_wall_s < self._free_wall_s[is_urgent]:
                return False
            self._free_wall_s[is_urgent] = now_wall_s + ROUND_WALL_S
            if stated := self._stated.get(accounts[0]):  # It must not take another sender's credit.
                stated.most += 1
        self._open.update(accounts)
        return True

    def give_back(self, sender: str, grant: Grant | None, *, is_urgent: bool) -> None:
        """Note that a try has been answered, and take in what the leader has stated with the answer, if anything."""
        now_wall_s, shared, own = self._wall_s(), (is_urgent, None), (is_urgent, sender)
        self._open -= Counter((shared, own))
        if grant:
            self._state(shared, grant.shared, now_wall_s, LEADER_WALL_S)
            self._state(own, grant.own, now_wall_s, ROUND_WALL_S)
        if grant and not grant.is_presumed:
            self._patience, self._awaited = grant.patience, set(grant.awaited)
        if now_wall_s > self._tidy_wall_s:
            self._tidy_wall_s = now_wall_s + LEADER_WALL_S
            self._stated = {it: said for it, said in self._stated.items() if self._in_force(it, now_wall_s)}

    def _state(self, account: _Account, credit: Credit, now_wall_s: float, for_wall_s: float) -> None:
        most = self._open[account] + credit.tries
        self._stated[account] = _Statement(most, now_wall_s - credit.senior_wall_s, now_wall_s + for_wall_s)

    def _in_force(self, account: _Account, now_wall_s: float) -> _Statement | None:
        stated = self._stated.get(account)
        return stated if stated and (self._open[account] or now_wall_s < stated.until_wall_s) else None
