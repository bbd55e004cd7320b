"""Keeps each host's last word to this site, and the silences between its words.

Every host of a cluster asks every control site for contact tables, twice a second. That is its word. So whether a host
lives is known from the host itself, and never guessed from how many of its satellites are missed.
"""

import math
from collections import defaultdict, deque
from collections.abc import Collection, Mapping

from overfly.ground.network.membership import Membership
from overfly.model.fleets.fleet import Fleet
from overfly.model.operations.status import HostSilence, HostWord
from overfly.model.ports import StationHost
from overfly.model.timeouts import FROZEN_WALL_S

KEPT = 20
"""How many past silences are kept."""


class HostWatch:
    def __init__(self, host: StationHost, fleet: Fleet, membership: Membership) -> None:
        self._host, self._fleet, self._membership = host, fleet, membership
        self._host_of: Mapping[str, str] = {}
        self._planners: Collection[str] = ()
        self._release, self._started_s = "", host.now()
        self._words: dict[str, HostWord] = {}
        self._boot_s: dict[str, float] = {}
        self._past: deque[HostSilence] = deque(maxlen=KEPT)

    def place(self, host_of: Mapping[str, str], planners: Collection[str], release: str) -> None:
        """Take the host of each name that may call, the hosts that only plan, and this site's own release."""
        self._host_of, self._planners, self._release = host_of, planners, release

    def host_of(self, caller: str) -> str:
        """A node that joined after this site's cluster file was written has a host that goes by its address."""
        if caller in self._host_of:
            return self._host_of[caller]
        place = self._fleet.places.get(caller) if len(set(self._host_of.values())) > 1 else None
        return place[0] if place else self._host_of.get(self._host.name, "")

    def nodes(self) -> dict[str, tuple[str, ...]]:
        """Return each host's nodes that are in service. A host that only plans has none."""
        fleet, now_s = self._fleet, self._host.now()
        nodes = defaultdict[str, list[str]](list, {name: [] for name in self._host_of.values()})
        for node in fleet.names:
            if not fleet.has_retired(node, now_s):
                nodes[self.host_of(node)].append(node)
        return {name: tuple(its) for name, its in nodes.items() if name and (its or name in self._planners)}

    def hear(self, caller: str, release: str, boot_s: float) -> None:
        name, now_s = self.host_of(caller), self._host.now()
        if name == self.host_of(self._host.name):
            return  # The caller is a node that has yet to join.
        known_s = self._boot_s.get(name, boot_s)
        if self._has_fallen_silent(name) or known_s < boot_s:
            self._past.append(self._silence(name, now_s + self._limit_s))
        self._words[name], self._boot_s[name] = HostWord(release, now_s), max(known_s, boot_s)

    def words(self) -> dict[str, HostWord]:
        return self._words | {self.host_of(self._host.name): HostWord(self._release, self._host.now())}

    def is_silent(self, word: HostWord | None) -> bool:
        return self._host.now() - (word.heard_s if word else self._started_s) > self._limit_s

    def silences(self) -> tuple[HostSilence, ...]:
        """Return the silences, oldest first. A past one lasts until its nodes have had time to start."""
        present = (self._silence(name, None) for name in self.nodes() if self._has_fallen_silent(name))
        return (*self._past, *present)

    @property
    def _limit_s(self) -> float:
        return FROZEN_WALL_S * self._host.speed

    def _silence(self, name: str, until_s: float | None) -> HostSilence:
        word, nodes = self._words.get(name), self.nodes().get(name, ())
        return HostSilence(name, nodes, word.heard_s if word else self._started_s, until_s, word is not None)

    def _has_fallen_silent(self, name: str) -> bool:
        """Silence counts only while this site is awake and hears a leader. Otherwise the fault may be its own."""
        if name == self.host_of(self._host.name):
            return False
        word, membership = self._words.get(name), self._membership
        listening_s = max(self._started_s, membership.woke_s, membership.served_since_s)
        since_s = max(listening_s, word.heard_s if word else -math.inf)
        return self._host.now() - since_s > self._limit_s and not membership.has_just_woken
