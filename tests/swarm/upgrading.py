"""Plays any trial while its hosts are upgraded. The leader is struck as the last one is, or as the level rises.

A node of the release before is one of this release that stamps its heartbeats and telemetry with the earlier format.
Besides every promise, this holds that the level never falls, and never rises before every host is upgraded.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from random import Random
from typing import Any
from unittest.mock import patch

from overfly.ground.network.messages import Heartbeat
from overfly.ground.records.releases import releases_in
from overfly.ground.records.schema import RELEASES
from overfly.model import codec
from overfly.model.messages import Telemetry
from overfly.model.releases import OLDEST, THIS_RELEASE, Hosting
from overfly.simulation.machine import Machine
from overfly.workloads.faults import Fault
from tests.swarm.trial import Event, Outcome, Trial


@contextmanager
def of_the_release_before(base: type[Trial]) -> Iterator[Any]:
    """Yield a kind of trial in which each station has a host, the satellites share two, and none is upgraded yet."""
    old: set[str] = set()
    with_stamp, hosting = codec._with_stamp, Hosting({}, OLDEST)

    def stamped(value: object) -> tuple[object, ...]:
        match value:
            case Heartbeat(station=node) | Telemetry(node=node) if node in old:
                return int(OLDEST), *with_stamp(value)[1:]
        return with_stamp(value)

    class MixedTrial(base):
        def prepare(self) -> None:
            super().prepare()
            fleet, self.old = self.world.fleet, old
            self.hosts = {
                n: n if fleet.is_station(n) else f"orbit-{i % 2}" for i, n in enumerate(fleet.names)
            }
            old.update(self.hosts)
            hosting.hosts.update(self.hosts)

        def nodes_of(self, host: str) -> list[str]:
            return [node for node, its_host in self.hosts.items() if its_host == host]

        def upgrade(self, *hosts: str) -> None:
            old.difference_update(*map(self.nodes_of, hosts))

        @property
        def level(self) -> int:
            return releases_in(self.world.cluster.get(RELEASES)).level

    with patch.object(codec, "_with_stamp", stamped), patch.object(Machine, "hosting", hosting):
        yield MixedTrial


@contextmanager
def upgrading(seed: int, base: type[Trial]) -> Iterator[type[Trial]]:
    rng = Random(f"{seed} upgrades")
    with of_the_release_before(base) as mixed:

        class UpgradingTrial(mixed):
            def prepare(self) -> None:
                super().prepare()
                self._rises, self._wrong_levels = 0, []
                self.listeners.append(self._hear_of_levels)
                for host in sorted(set(self.hosts.values())):
                    self.world.timeline.after(rng.uniform(0, 1800), partial(self._upgrade_one, host))

            def _upgrade_one(self, host: str) -> None:
                if self.level != OLDEST:
                    self._wrong_levels.append(f"level: it has risen before {host} was upgraded")
                self.upgrade(host)
                if not self.old:
                    self._strike_site(rng.choice(self.world.fleet.sites), rng.uniform(0, 900))

            def _hear_of_levels(self, event: Event) -> None:
                if event["event"] == "level_raised":
                    self._rises += 1
                    self._strike_site(event["node"], rng.choice((0, 0.05, 2)))

            def _strike_site(self, site: str, after_s: float) -> None:
                if self.offer and rng.random() < 0.5 and self.is_free(site):
                    kind, for_s = rng.choice(("reboot", "pause")), rng.choice((20, 600))
                    self.offer(Fault(self.now_s + after_s, kind, site, for_s=for_s))

            def judge(self) -> Outcome:
                outcome, wrong = super().judge(), self._wrong_levels
                if self._rises > 1 or (self._rises and self.level != THIS_RELEASE):
                    wrong.append("level: it has fallen again")
                return Outcome(outcome.problems + wrong, outcome.figures | {"levels_raised": self._rises})

        yield UpgradingTrial
