"""Follows which release each host runs, and raises the fleet's level once all of them run this one.

The stamp of each heartbeat and of all telemetry states its sender's release. An idle satellite is silent, so it is
polled. A node that is down is vouched for by the others on its host. A host that has none up is waited for, unless it
was last heard with this release, or an operator goes on without it.

A host may go back to its earlier release until the level has risen. So once all seem to have this one, each node must
be heard once more. The level is the same all through a term, and so the leader renews its term when it has raised it.
"""

import math
from collections.abc import Collection
from functools import partial
from typing import NamedTuple

from overfly.ground.network.messages import FinishUpgrade, Heartbeat
from overfly.ground.records.releases import HeardReleases, releases_in
from overfly.ground.records.schema import RELEASES, encode
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.mutex import Mutex
from overfly.ground.uplink import Uplinks
from overfly.model.job import Answer
from overfly.model.messages import Poll
from overfly.model.ports import SiteHost, sleep
from overfly.model.releases import THIS_RELEASE, release_text
from overfly.model.timeouts import SILENT_WALL_S
from overfly.model.trail import AnyEntry

_POLLS_PER_ROUND = 50


class _Word(NamedTuple):
    at_s: float
    release: int


_UNHEARD = _Word(-math.inf, 0)


class Upgrading:
    def __init__(self, host: SiteHost, state: FleetKeeper, writer: FencedWriter, uplinks: Uplinks) -> None:
        self._host, self._state, self._writer, self._uplinks = host, state, writer, uplinks
        self._words: dict[str, _Word] = {}
        self._poll_due_s: dict[str, float] = {}
        self._all_upgraded_s = math.inf
        """Since when every host has seemed to run this release."""
        self._recorded, self._writing = HeardReleases(), Mutex(host)

    async def recover(self) -> None:
        """Learn the level from the records. If it is not `state.level`, this sequencer must not begin."""
        if self._host.hosting.hosts:
            self._recorded = releases_in(await self._host.records.get(RELEASES))
            self._state.membership.raise_level(self._recorded.level)

    def hear(self, node: str, at_s: float, release: int) -> None:
        self._words[node] = max(self._words.get(node, _UNHEARD), _Word(at_s, release))

    def hear_station(self, beat: Heartbeat) -> None:
        self.hear(beat.station, beat.sent_s, self._state.membership.releases.get(beat.station, THIS_RELEASE))

    async def watch(self) -> None:
        state = self._state
        while self._host.hosting.hosts and state.term.is_open:
            if state.level < THIS_RELEASE and self._call_roll():
                state.term.spawn(partial(self._raise_level, "(ground control)", ()))
            else:
                state.term.spawn(partial(self._record, state.level))
            await sleep(self._host, state.wall(SILENT_WALL_S))

    async def finish(self, request: FinishUpgrade) -> Answer:
        """Raise the level without waiting for some hosts, which must be down."""
        if self._state.level == THIS_RELEASE:
            return Answer(200)
        behind, up = self._hosts_behind(), {self._host_of(node) for node in self._nodes_up()}
        if awaited := sorted(behind - (set(request.without) - up)):
            reason = (
                f"{', '.join(awaited)} may not run {release_text(THIS_RELEASE)} yet; upgrade each, "
                "or go on without it once all its nodes are seen to be down"
            )
            return Answer(409, reason=reason)
        await self._raise_level(request.by, behind)
        return Answer(200)

    def _call_roll(self) -> bool:
        """Poll the satellites whose word is needed. Return whether every node has confirmed this release."""
        now_s = self._state.now_s
        self._all_upgraded_s = math.inf if self._hosts_behind() else min(self._all_upgraded_s, now_s)
        is_confirming = self._all_upgraded_s < math.inf
        words = ((node, self._words.get(node, _UNHEARD)) for node in self._nodes_up())
        awaited = [
            node
            for node, word in words
            if word.release < THIS_RELEASE or (is_confirming and word.at_s < self._all_upgraded_s)
        ]
        self._poll([node for node in awaited if not self._state.fleet.is_station(node)])
        return is_confirming and not awaited

    def _poll(self, satellites: list[str]) -> None:
        now_s, gap_s = self._state.now_s, self._state.fleet.policy.detection.probe_gap_s
        due_s = self._poll_due_s = {node: self._poll_due_s.get(node, -math.inf) for node in satellites}
        for node in sorted(due_s, key=due_s.__getitem__)[:_POLLS_PER_ROUND]:
            if due_s[node] <= now_s:
                awaited = self._uplinks.router.awaited(node, self._uplinks.send(node, Poll()))
                due_s[node] = max(awaited.answer_due_s, now_s + gap_s)

    def _host_of(self, node: str) -> str:
        """A node that has joined is missing from the bundles of the earlier hosts, and stands for its own."""
        return self._host.hosting.hosts.get(node, node)

    def _nodes(self) -> list[str]:
        return [node for node in self._state.fleet.names if node not in self._state.fleet.retired]

    def _nodes_up(self) -> list[str]:
        away = {*self._state.down(), *self._state.detector.suspected}
        return [node for node in self._nodes() if node not in away or self._state.membership.hears(node)]

    def _releases(self) -> dict[str, int]:
        """Return, for each host that has been heard, the oldest release of its nodes that are up, or its last word."""
        heard = sorted(self._words.keys() & self._nodes(), key=lambda node: (self._words[node], node))
        last = {self._host_of(node): self._words[node].release for node in heard}
        up = sorted((self._words[node].release, node) for node in self._nodes_up() if node in self._words)
        return last | {self._host_of(node): release for release, node in reversed(up)}

    def _hosts_behind(self) -> set[str]:
        releases = self._releases()
        return {host for host in map(self._host_of, self._nodes()) if releases.get(host, 0) < THIS_RELEASE}

    async def _raise_level(self, by: str, without: Collection[str]) -> None:
        level, detail = release_text(THIS_RELEASE), f"without {', '.join(sorted(without))}" if without else ""
        async with self._writing.held():
            if self._recorded.level < THIS_RELEASE:
                await self._write(
                    THIS_RELEASE, AnyEntry(self._state.now_s, by, "level_raised", level, detail)
                )
                self._host.log("level_raised", level=level, by=by, without=sorted(without))
                self._state.membership.raise_level(THIS_RELEASE)
                self._state.term.renew()

    async def _record(self, level: int) -> None:
        async with self._writing.held():
            await self._write(max(level, self._recorded.level))

    async def _write(self, level: int, *acts: AnyEntry) -> None:
        heard = HeardReleases(int(level), self._writer.term, self._releases())
        if heard != self._recorded:
            await self._writer.change_settings(acts, {RELEASES: encode(heard)}, ())
            self._recorded = heard
