"""Sends a shard's deeds to the sequencer, and keeps each until it is known to have been done.

A deed costs the sequencer about as much as it costs its shard, and there are many shards. So work on many jobs at once
goes at the sequencer's pace: it waits for an `Echo` after every few deeds. A submission is then never far behind.
"""

from collections import deque
from collections.abc import Container
from typing import NamedTuple

from msgspec.structs import replace

from overfly.dtn.proofs import Warrantor
from overfly.ground.jobs import actions as act
from overfly.ground.stream import messages as said
from overfly.ground.stream.link import Link
from overfly.ground.uplink import CommandRouter
from overfly.model.future import Future
from overfly.model.messaging.messages import Execute

DEEDS_PER_ECHO = 40

Deed = act.SendToSatellite | act.SendToStation | act.Log | act.LogFailure | act.IfStillLeading


class Unconfirmed(NamedTuple):
    key: str
    deed: Deed
    number: int
    """How many deeds had been sent with it, in all."""


class Deeds:
    def __init__(self, router: CommandRouter, warrantor: Warrantor) -> None:
        self._router, self._warrantor = router, warrantor
        self._unconfirmed = deque[Unconfirmed]()
        self._sent = self._echoed = 0
        self._echo: Future[None] | None = None

    def send(self, link: Link, key: str, deed: Deed) -> None:
        self._sent += len(deed.actions) if isinstance(deed, act.IfStillLeading) else 1
        self._unconfirmed.append(Unconfirmed(key, deed, self._sent))
        if isinstance(deed, act.IfStillLeading):
            link.send(said.Fenced(key, tuple(self._as_message(key, fenced) for fenced in deed.actions)))
        else:
            link.send(self._as_message(key, deed))

    async def confirm(self, link: Link) -> None:
        """Find out that the deeds so far have been done."""
        if self._unconfirmed:
            sent = self._sent
            await link.ask(said.AwaitDeeds())
            while self._unconfirmed and self._unconfirmed[0].number <= sent:
                self._unconfirmed.popleft()

    def pause(self, link: Link) -> Future[None] | None:
        """Return what work on many jobs must wait for, if anything. That is the last echo but one."""
        if self._sent < self._echoed + DEEDS_PER_ECHO:
            return None
        self._echoed, earlier, self._echo = self._sent, self._echo, link.ask(said.Echo())
        return earlier

    def unsettled(self) -> set[str]:
        """Return the jobs with a deed that may not have been done, and cannot simply be done again."""
        return {one.key for one in self._unconfirmed if not _is_repeatable(one.deed)}

    def take_repeats(self, kept: Container[str]) -> list[tuple[str, act.Action]]:
        """Forget the deeds of an ended stream. Return those of the `kept` jobs, with routes that are still open."""
        lost, self._unconfirmed = self._unconfirmed, deque()
        return [(key, again) for key, deed, _ in lost if key in kept and (again := self._renewed(deed))]

    def _renewed(self, deed: act.Action) -> act.Action | None:
        if isinstance(deed, act.IfStillLeading):
            fenced = tuple(filter(None, map(self._renewed, deed.actions)))
            return act.IfStillLeading(fenced) if fenced else None
        if not isinstance(deed, act.SendToSatellite):
            return deed
        word, way = deed.telecommand, self._router.route(deed.satellite)
        word = replace(word, is_unbooked=True) if isinstance(word, Execute) else word
        return act.SendToSatellite(deed.satellite, word, way) if way else None

    def _as_message(self, key: str, action: act.Action) -> said.Deed:
        match action:
            case act.SendToSatellite(satellite=satellite, telecommand=Execute() as execute):
                command = self._warrantor.warranted(satellite, execute.command)
                return said.Transmit(key, satellite, replace(execute, command=command), action.way)
            case act.SendToSatellite():
                return said.Transmit(key, action.satellite, action.telecommand, action.way)
            case act.SendToStation():
                return said.Tell(action.station, action.message)
            case act.Log():
                return said.Log(*action.event.line())
            case act.LogFailure():
                return said.Log(*action.failure.line())
        raise TypeError(f"the sequencer cannot carry out {type(action).__name__}")


def _is_repeatable(deed: Deed) -> bool:
    """An event would count twice, and an order to delete may rest on copies that have been lost since."""
    if isinstance(deed, act.IfStillLeading):
        return all(
            isinstance(one, act.SendToSatellite) and isinstance(one.telecommand, Execute)
            for one in deed.actions
        )
    return not isinstance(deed, act.Log)
