"""A model of the etcd cluster that holds the job records: one linearizable store, available to a majority of sites.

Real etcd members are tested in runs on real processes. This model keeps only the behaviour that ground control must
cope with: calls take time, a write that reports failure may still have been applied, and a restarted site cannot serve
calls until it has caught up. If a majority of the sites have restarted before any could catch up, no site serves calls
until all sites are back.
"""

from bisect import bisect_right
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Entry, Prefixes, Reads, first_page
from overfly.simulation.machine import Machine
from overfly.simulation.noise import Randomness
from overfly.simulation.terrestrial import Terrestrial
from overfly.simulation.timeline import Timeline

T = TypeVar("T")

ONE_WAY_S = 0.15
TIMEOUT_S = 180
CATCH_UP_S = 240


class Cluster:
    def __init__(
        self, sites: Sequence[str], timeline: Timeline, machines: Mapping[str, Machine], network: Terrestrial
    ) -> None:
        self._sites = sites
        self._timeline = timeline
        self._machines = machines
        self._network = network
        self._entries: dict[str, Entry] = {}
        self._revision = 0
        self._caught_up_s = dict.fromkeys(sites, 0.0)
        self._restarted: set[str] = set()

    def restarted(self, site: str) -> None:
        self._restarted.add(site)

    def settle(self) -> None:
        """Let each restarted site begin to catch up, if it can reach either a majority of intact sites or all sites.

        Call this whenever a fault begins or ends.
        """
        sites = self._sites
        for site in sorted(self._restarted):
            peers = self._peers(site)
            voters = [s for s in peers if s not in self._restarted]
            if site in peers and (2 * len(voters) > len(sites) or len(peers) == len(sites)):
                self._restarted.remove(site)
                self._caught_up_s[site] = self._timeline.now_s + CATCH_UP_S * self._timeline.scale

    def answers(self, site: str) -> bool:
        """Return whether `site` can serve calls: it belongs to a connected majority of sites that have caught up."""
        now_s = self._timeline.now_s
        voters = [s for s in self._peers(site) if s not in self._restarted and self._caught_up_s[s] <= now_s]
        return site in voters and 2 * len(voters) > len(self._sites)

    def _peers(self, site: str) -> list[str]:
        return [s for s in self._sites if self._machines[s].running and self._network.connected(site, s)]

    def get(self, key: str) -> Entry | None:
        return self._entries.get(key)

    def scan(self, prefix: str, after: str, limit: int) -> list[Entry]:
        keys = sorted(key for key in self._entries if key.startswith(prefix))
        return first_page(self._entries[key] for key in keys[bisect_right(keys, after) :][:limit])

    def get_many(self, keys: Sequence[str]) -> list[Entry | None]:
        return [self._entries.get(key) for key in keys]

    def changed(self, prefix: Prefixes, since: int) -> list[Entry]:
        return [e for e in self._entries.values() if e.revision > since and e.key.startswith(prefix)]

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]
    ) -> int | None:
        for key, revision in expect.items():
            if (self._entries[key].revision if key in self._entries else 0) != revision:
                return None
        self._revision += 1
        self._entries.update((key, Entry(key, value, self._revision)) for key, value in put.items())
        for key in delete:
            self._entries.pop(key, None)
        return self._revision


class SiteRecords:
    def __init__(
        self, cluster: Cluster, machine: Machine, timeline: Timeline, randomness: Randomness
    ) -> None:
        self._cluster = cluster
        self._timeline = timeline
        self._randomness = randomness
        self._machine = machine

    def get(self, key: str) -> Future[Entry | None]:
        return self._call(partial(self._cluster.get, key))

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._call(partial(self._cluster.get_many, keys))

    def get_applied(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._look(partial(self._cluster.get_many, keys))

    def applied_revisions(self, prefix: str) -> Future[dict[str, int]]:
        return self._look(lambda: {entry.key: entry.revision for entry in self._cluster.changed(prefix, 0)})

    def changed(self, prefix: Prefixes, since: int) -> Future[list[Entry]]:
        return self._call(partial(self._cluster.changed, prefix, since))

    def scan(self, prefix: str, after: str = "", limit: int = 500) -> Future[list[Entry]]:
        return self._call(partial(self._cluster.scan, prefix, after, limit))

    def as_of(self, revision: int) -> Reads:
        """These are never stale here, and take as long as any."""
        return self

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        return self._call(partial(self._cluster.commit, expect, put, delete))

    def _look(self, read: Callable[[], T]) -> Future[T]:
        if not self._cluster.answers(self._machine.name):
            return self._call(read)
        future: Future[T] = Future()
        self._machine.at(self._machine.now(), partial(future.resolve, read()))
        return future

    def _call(self, operation: Callable[[], T]) -> Future[T]:
        machine = self._machine
        future: Future[T] = Future()
        reaches = self._cluster.answers(machine.name)
        delays_s = self._randomness.records_delays_s(machine.name)

        def apply() -> None:
            result = operation()
            if delays_s != [] and (not machine.running or self._cluster.answers(machine.name)):
                machine.at(machine.now() + ONE_WAY_S, lambda: future.resolve(result))
            else:
                time_out()

        def time_out() -> None:
            timeout_s = TIMEOUT_S * self._timeline.scale
            machine.at(machine.now() + timeout_s, lambda: future.fail(Unavailable("no majority")))

        if reaches:
            self._timeline.after(ONE_WAY_S + max(delays_s or [0.0]), apply)
        else:
            time_out()
        return future
