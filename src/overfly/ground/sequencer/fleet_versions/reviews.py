"""Finds the jobs that lose something by a change of the fleet, for the answer to its operator.

With many live jobs that takes longer than one try lasts. The change does not wait for it, and nor do other changes.
A try that cannot have the answer is told to ask again, and the next finds the same review: see `slow_answers.py`.
If the leader is lost meanwhile, the next one tells from the records what the change was, without the jobs.
"""

import hashlib
from collections.abc import Hashable, Sequence
from contextlib import suppress
from functools import partial

from msgspec import json
from msgspec.structs import replace

from overfly.ground.estimation.orbit_losses import OrbitReview
from overfly.ground.estimation.outages import Outages
from overfly.ground.fleet.updates import FleetUpdates
from overfly.ground.network.calls import BUSY
from overfly.ground.network.messages import ChangeOrbits
from overfly.ground.network.slow_answers import RequireWanted, SlowAnswers
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.model import codec
from overfly.model.fleets.almanac import Almanac, OrbitsChanged
from overfly.model.future import Future, attempt
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job import Answer
from overfly.model.jobs.plan import Plan
from overfly.model.ports import Entry, Host, next_turn
from overfly.model.timeouts import HUNG_WALL_S, LEADER_WALL_S, SILENT_WALL_S

_JOBS_PER_TURN = 5
_COUNTING = "the jobs that lose something by it are still being counted; ask again"


class _Made(codec.Extensible, frozen=True):
    """What the records say of the latest change, for a next leader, whom its client may still be asking."""

    change: bytes
    site: str
    at_s: float
    said: OrbitsChanged


class Reviews:
    def __init__(self, host: Host, state: FleetKeeper, answers: SlowAnswers) -> None:
        """`answers` are the site's, since a change of the nodes ends the term before its review does."""
        self._host, self._state, self._answers = host, state, answers
        self._inherited: _Made | None = None

    def note_of(self, asked: ChangeOrbits, said: OrbitsChanged) -> bytes:
        """Return what to write with a change, so that its answer outlasts this site."""
        return codec.encode(_Made(_digest(asked), self._host.name, self._host.now(), said))

    def inherit(self, note: Entry | None) -> None:
        """Take up the latest change's note, unless this process has made it. Other writes leave only a time."""
        with suppress(*UNDECODABLE):
            made, name = codec.decode(note.value if note else b"", _Made), self._host.name
            if made.site != name or made.at_s < self._state.membership.boot_s(name):
                self._inherited = made

    def take_inherited(self, asked: ChangeOrbits) -> OrbitsChanged | None:
        """Return what a lost leader had to say to this change, if it is the first since, and may be a retry."""
        made, self._inherited = self._inherited, None
        is_recent = made and self._host.now() < made.at_s + self._state.wall(HUNG_WALL_S)
        is_retry = made and is_recent and made.change == _digest(asked)
        return replace(made.said, are_jobs_unknown=True) if made and is_retry else None

    def resume(self, asked: ChangeOrbits, outlook: FleetUpdates) -> Future[Answer] | None:
        """Answer a try whose change an earlier one has made or tried, unless the fleet has changed again since."""
        until_s = self._until_s(self._host.now())
        answer = self._answers.resume(_question(asked, outlook), until_s)
        return self._in_time(asked, answer, until_s) if answer else None

    def begin(
        self,
        asked: ChangeOrbits,
        came_s: float,
        outlook: FleetUpdates,
        said: OrbitsChanged,
        plans: Sequence[Plan],
        almanacs: tuple[Almanac, Almanac],
    ) -> Future[Answer]:
        """Answer with `said`, and those of the `plans` that lose something from one almanac to the other.

        `outlook` is as the next try would find it.
        """

        async def review(require_wanted: RequireWanted) -> Answer:
            jobs = tuple(await self._touched(plans, *almanacs, require_wanted))
            return Answer(200 if asked.is_dry_run else 201, body=json.encode(replace(said, jobs=jobs)))

        until_s = self._until_s(came_s)
        return self._in_time(asked, self._answers.begin(_question(asked, outlook), until_s, review), until_s)

    def _until_s(self, came_s: float) -> float:
        return came_s + self._state.wall(LEADER_WALL_S - SILENT_WALL_S)

    def _in_time(self, asked: ChangeOrbits, answer: Future[Answer], until_s: float) -> Future[Answer]:
        if answer.done:
            return answer
        reply = Future[Answer]()
        reason = f"{'nothing is changed' if asked.is_dry_run else 'the change is made'}, and {_COUNTING}"
        self._host.at(until_s, partial(reply.resolve, replace(BUSY, reason=reason)))
        return attempt(answer, reply)

    async def _touched(
        self, plans: Sequence[Plan], before: Almanac, after: Almanac, require_wanted: RequireWanted
    ) -> list[str]:
        """Return the jobs whose plans lose something by the versions that `after` has and `before` has not."""
        state, touched = self._state, list[str]()
        if not plans:
            return touched
        old, new = (
            OrbitReview(one.roster(state.fleet), state.contacts.following(one)) for one in (before, after)
        )
        old_outages, new_outages = (Outages(one.roster(state.fleet)) for one in (before, after))
        for count, plan in enumerate(plans, 1):
            now_s = state.now_s
            loses_a_node = new_outages.crossing(plan, now_s) != old_outages.crossing(plan, now_s)
            if loses_a_node or ((lost := new.losses(plan)).about and lost != old.losses(plan)):
                touched.append(plan.job)
            if count % _JOBS_PER_TURN == 0:
                await next_turn(self._host)
                require_wanted()
        return touched


def _question(asked: ChangeOrbits, outlook: FleetUpdates) -> Hashable:
    return _digest(asked), outlook.almanac.latest, outlook.waiting and outlook.waiting.digest


def _digest(asked: ChangeOrbits) -> bytes:
    """Return what all tries of one change have in common. The start of one that may wait moves with the clock."""
    draft = replace(asked.draft, at_s=0.0, from_s=0.0 if asked.may_wait else asked.draft.from_s)
    change = codec.encode((draft, asked.later, asked.give_up, asked.is_dry_run))
    return hashlib.sha256(change).digest()
