"""Keeps a site's tries at submitting jobs within the leader's credits, so that a crowd costs the leader nothing.

Each answer of the leader says how many more tries it has room for, in all and from that sender. A try holds a credit
until it is answered, and one that finds none is turned away at its own site. So the tries that reach the leader follow
its answers, however many clients wait. Urgent jobs have credits of their own. There are three exceptions:

- Nothing is limited until the leader has answered, nor once its statement is old and no try is open.
- One try in each round needs no credit. It brings a new statement, and evens out the sites' shares.
- A job that has waited so long that the leader would refuse it may overdraw by one, so that its client hears that.

The API process keeps the credits for the tries that pass through it, since it turns one away at a tenth of the cost.
The job service keeps them for all others.
"""

import math
from collections import Counter
from collections.abc import Callable

from overfly.model.jobs.job import Grant
from overfly.model.timeouts import LEADER_WALL_S, ROUND_WALL_S

_Account = tuple[bool, str | None]
"""Whether the tries are urgent, and their sender, or None for those of all senders."""


class Credits:
    def __init__(self, wall_s: Callable[[], float]) -> None:
        self._wall_s = wall_s
        self._open = Counter[_Account]()
        self._stated: dict[_Account, tuple[int, float]] = {}
        """How many tries each account may have open, and until when that holds even with none open."""
        self._free_wall_s = {False: -math.inf, True: -math.inf}
        """When the next try needs no credit, by whether it is urgent."""
        self._patience = math.inf
        self._tidy_wall_s = -math.inf

    def take(self, sender: str, *, is_urgent: bool, waited_wall_s: float = 0, deadline_s: float = 0) -> bool:
        """Return whether a try may go to the leader. If so, `give_back` must follow."""
        now_wall_s, accounts = self._wall_s(), ((is_urgent, None), (is_urgent, sender))
        is_overdue = waited_wall_s > self._patience * deadline_s * (1 + is_urgent)
        if any(self._open[it] >= self._most(it, now_wall_s) + is_overdue for it in accounts):
            if now_wall_s < self._free_wall_s[is_urgent]:
                return False
            self._free_wall_s[is_urgent] = now_wall_s + ROUND_WALL_S
            if stated := self._stated.get(accounts[0]):  # It must not take another sender's credit.
                self._stated[accounts[0]] = stated[0] + 1, stated[1]
        self._open.update(accounts)
        return True

    def give_back(self, sender: str, grant: Grant | None, *, is_urgent: bool) -> None:
        """Note that a try has been answered, and take in what the leader has stated with the answer, if anything."""
        now_wall_s, shared, own = self._wall_s(), (is_urgent, None), (is_urgent, sender)
        self._open -= Counter((shared, own))
        if grant:
            self._stated[shared] = self._open[shared] + grant.shared, now_wall_s + LEADER_WALL_S
            self._stated[own] = self._open[own] + grant.own, now_wall_s + ROUND_WALL_S
            self._patience = grant.patience
        if now_wall_s > self._tidy_wall_s:
            self._tidy_wall_s = now_wall_s + LEADER_WALL_S
            self._stated = {
                it: said for it, said in self._stated.items() if self._most(it, now_wall_s) < math.inf
            }

    def _most(self, account: _Account, now_wall_s: float) -> float:
        most, until_wall_s = self._stated.get(account, (math.inf, math.inf))
        return most if self._open[account] or now_wall_s < until_wall_s else math.inf
