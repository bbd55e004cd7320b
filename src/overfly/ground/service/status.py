"""Gathers the fleet's status, and the extracts of the logbooks, from all the control sites that this one hears.

It needs no leader, since an operator wants it most when there is none.
"""

import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec import json
from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.monitoring.hosts import HostWatch
from overfly.ground.monitoring.logbook import Logbook
from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import AskLogbook, AskSite
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer
from overfly.model.operations.logbook import Extract, joined
from overfly.model.operations.status import (
    REFUSALS_SPAN_S,
    USE_SPAN_S,
    FleetStatus,
    HostStatus,
    SiteStatus,
    SiteWord,
)
from overfly.model.ports import SiteHost
from overfly.model.timeouts import CALL_WALL_S, LEADER_WALL_S, SILENT_WALL_S

T = TypeVar("T")


@dataclass(eq=False)
class StatusService:
    _host: SiteHost
    _fleet: Fleet
    _membership: Membership
    _calls: Calls
    _hosts: HostWatch
    _logbook: Logbook
    _why_not_ready: Callable[[], Awaitable[str | None]]
    _state_if_leading: Callable[[], FleetState | None]
    _store_trouble: Callable[[], str | None]
    _status: Future[FleetStatus] = field(default_factory=Future)
    _asked_s: float = -math.inf

    def status(self) -> Future[FleetStatus]:
        """However many operators are watching, the other sites are asked at most once a second."""
        if abs(self._host.now() - self._asked_s) >= SILENT_WALL_S * self._host.speed:
            self._asked_s, self._status = self._host.now(), spawn(self._gather())
        return self._status

    async def extract(self, since_s: float, until_s: float, *, with_outages: bool) -> Extract:
        asked = {
            site: self._calls.ask(site, LEADER_WALL_S, AskLogbook, since_s, until_s, with_outages)
            for site in self._reachable()
        }
        extracts = await _answers(asked, Extract)
        unread = [site for site in self._fleet.sites if site not in extracts]
        return joined(since_s, until_s, list(extracts.values()), unread)

    async def answer(self, request: AskSite | AskLogbook) -> None:
        """Answer another site's question, or this one's own."""
        told: Extract | SiteWord
        if isinstance(request, AskLogbook):
            told = self._logbook.extract(request.since_s, request.until_s, with_outages=request.with_outages)
        else:
            not_ready, now_s = await self._why_not_ready(), self._host.now()
            refusals, use = (
                self._logbook.extract(now_s - span_s, now_s) for span_s in (REFUSALS_SPAN_S, USE_SPAN_S)
            )
            told = SiteWord(not_ready, None, self._hosts.words(), refusals, use, self._store_trouble())
            if state := self._state_if_leading():
                idle, is_too_slow = state.without_contacts(), state.is_too_slow
                told = replace(told, down=state.unheard(), without_contacts=idle, is_too_slow=is_too_slow)
        self._calls.reply(request, Answer(200, body=json.encode(told)))

    def _reachable(self) -> list[str]:
        return [site for site in self._fleet.sites if site == self._host.name or self._membership.hears(site)]

    async def _gather(self) -> FleetStatus:
        asked = {site: self._calls.ask(site, CALL_WALL_S, AskSite) for site in self._reachable()}
        told, here, now_s = await _answers(asked, SiteWord), self._host.name, self._host.now()

        def site_status(site: str) -> SiteStatus:
            if word := told.get(site):
                return SiteStatus(site, self._hosts.host_of(site), word.not_ready, word.store_trouble)
            silence = "it does not answer in time" if site in asked else f"{here} does not hear it"
            return SiteStatus(site, self._hosts.host_of(site), silence)

        unread = tuple(site for site in self._fleet.sites if site not in told)
        refusals = joined(now_s - REFUSALS_SPAN_S, now_s, [word.refusals for word in told.values()], unread)
        use = joined(now_s - USE_SPAN_S, now_s, [word.use for word in told.values()], unread)
        down = next((set(word.down) for word in told.values() if word.down is not None), None)
        return FleetStatus(
            now_s,
            here,
            self._membership.leader,
            self._host_statuses(list(told.values()), down),
            tuple(map(site_status, self._fleet.sites)),
            refusals.refusals,
            use.use,
            use.binds,
            unread,
            None if down is None else tuple(it.name for it in self._fleet.stations if it.name in down),
            tuple(sorted({station for word in told.values() for station in word.without_contacts})),
            any(word.is_too_slow for word in told.values()),
        )

    def _host_statuses(self, told: list[SiteWord], down: set[str] | None) -> tuple[HostStatus, ...]:
        all_words = [self._hosts.words(), *(word.hosts for word in told)]
        statuses = []
        for name, nodes in self._hosts.nodes().items():
            heard = (words[name] for words in all_words if name in words)
            word = max(heard, key=lambda word: word.heard_s, default=None)
            is_silent = self._hosts.is_silent(word)
            statuses.append(
                HostStatus(
                    name,
                    word.release if word else None,
                    word.heard_s if word else None,
                    is_silent,
                    nodes,
                    None if down is None else tuple(node for node in nodes if is_silent or node in down),
                )
            )
        return tuple(statuses)


async def _answers(asked: dict[str, Future[Answer]], kind: type[T]) -> dict[str, T]:
    answers = {site: await answer for site, answer in asked.items()}
    return {
        site: json.decode(it.body, type=kind) for site, it in answers.items() if it.code == 200 and it.body
    }
