"""Records the passes that stations' owners deny, and tells the shards and the stations.

A withdrawal comes too late for the passes that have begun, or on which the station decides before it hears.
What is left of the denial goes on covering those, so that no plan counts on them.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from overfly.ground.network.messages import Deny
from overfly.ground.records.schema import VERSION
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.booking.pass_schedule import PassSchedule
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.stream.changes import PassesDenied
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry
from overfly.model.events import fleet as logged
from overfly.model.events.fleet import DenialWithdrawn
from overfly.model.jobs.job import Answer
from overfly.model.operations.denial import MAX_DENIALS, Denial
from overfly.model.ports import Reads, SiteHost
from overfly.model.timeouts import BEAT_WALL_S

_DENIALS = f"{VERSION}denied-passes"
"""With this prefix they are in every backup."""
_KEPT_S = 6 * 3600
"""A denial is kept so long after its end, since it may yet have to explain a missed pass or a broken plan."""
_MOST_OVER = 3000
"""At most so many are kept after their end, since all share one record."""


async def read_denials(records: Reads) -> list[Denial]:
    return codec.decode(entry.value, list[Denial]) if (entry := await records.get(_DENIALS)) else []


class Denying:
    def __init__(
        self, host: SiteHost, state: FleetKeeper, writer: FencedWriter, passes: PassSchedule
    ) -> None:
        self._host, self._state, self._writer, self._passes = host, state, writer, passes

    async def recover(self, records: Reads) -> None:
        nodes = self._state.fleet.index.keys() | {None}
        self._follow([one for one in await read_denials(records) if {one.station, one.satellite} <= nodes])

    async def change(self, asked: Deny, also: dict[str, bytes]) -> Answer:
        """Add a denial or withdraw it, in one write with `also`. Either is safe to repeat."""
        now_s, denial = self._state.now_s, asked.denial
        denials = [one for one in self._state.denied.denials if one.until_s + _KEPT_S > now_s]
        over = sorted((one for one in denials if one.until_s <= now_s), key=lambda one: one.until_s)
        forgotten = set(over[:-_MOST_OVER])
        denials = [one for one in denials if one not in forgotten]
        others = [one for one in denials if replace(one, at_s=denial.at_s) != denial]
        is_known = len(others) < len(denials)
        if is_known != asked.is_withdrawn or sum(one.stands(now_s) for one in others) >= MAX_DENIALS:
            await self._writer.write(also)
            if asked.is_withdrawn:
                return Answer(
                    404, reason="there is no such denial; `overfly schedule denials` lists them all"
                )
            return (
                Answer(200) if is_known else Answer(409, reason=f"{MAX_DENIALS} denials stand; withdraw some")
            )
        withdrawn = set(denials).difference(others)
        denials = others if is_known else [*others, replace(denial, at_s=now_s)]
        detail = f"passes of {denial.satellite or 'all'} from {denial.from_s:.15g} to {denial.until_s:.15g} s"
        act = AnyEntry(
            now_s, asked.by, "denial_withdrawn" if is_known else "passes_denied", denial.station, detail
        )
        record = codec.encode(denials + self._left_of(withdrawn))
        await self._writer.change_settings([act], also | {_DENIALS: record}, ())
        if is_known:
            self._host.log(DenialWithdrawn(*denial.for_log()))
        self._follow(denials + self._left_of(withdrawn))  # The write may have been slow.
        return Answer(200 if is_known else 201)

    def _left_of(self, withdrawn: Iterable[Denial]) -> list[Denial]:
        state = self._state
        decided_s = state.now_s + state.wall(BEAT_WALL_S) + state.fleet.pointing_s
        return [
            replace(one, until_s=min(one.until_s, decided_s), is_withdrawn=True)
            for one in withdrawn
            if one.from_s < decided_s + state.contacts.longest_s
        ]

    def _follow(self, denials: list[Denial]) -> None:
        """A new leader logs them all again, since the last may have died between a write and its event."""
        if (known := set(self._state.denied.denials)) != set(denials):
            for one in (one for one in denials if not (one in known or one.is_withdrawn)):
                self._host.log(logged.PassesDenied(*one.for_log()))
            self._state.publish(PassesDenied(tuple(denials)))
            self._passes.deny(denials)
