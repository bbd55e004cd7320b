"""Ground control for one term, as its site sees it. Each message goes to the sequencer, or to the shard of its key."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.network import messages as msg
from overfly.ground.network.calls import BUSY, TOKENS_CHANGED
from overfly.ground.network.tickets import Overtaken
from overfly.ground.network.turned_away import TurnedAway, mark_of
from overfly.ground.records.writer import Deposed, TokensChanged
from overfly.ground.repeats import answer_cancel
from overfly.ground.sequencer.fleet_versions.versions import OtherRoster
from overfly.ground.sequencer.sequencer import Sequencer, SequencerCall
from overfly.ground.site_parts import SiteParts
from overfly.ground.stream.admission import Call
from overfly.model.errors import Unavailable
from overfly.model.future import spawn
from overfly.model.jobs.job import Answer

_Result = TypeVar("_Result")


class Leader:
    def __init__(self, site: SiteParts, term: int, round_trip_wall_s: float) -> None:
        self._tell, self._registry, self._host = site.tell, site.registry, site.host
        self.pass_on: Callable[[msg.Message], bool] = lambda _: False
        """Gives a request to the next term, and returns whether that will answer it."""
        self._turned_away = TurnedAway()
        self._make_sequencer = partial(Sequencer, site, term, round_trip_wall_s)
        self._start_over()

    def _start_over(self) -> None:
        self.sequencer = self._make_sequencer()
        self.state, self.term = self.sequencer.state, self.sequencer.state.term

    async def recover(self, previous_term: int) -> None:
        try:
            await self.sequencer.recover(previous_term)
        except OtherRoster:
            self._start_over()
            await self.recover(previous_term)
        except Unavailable:
            self.term.resign()
            raise

    def handle(self, message: msg.Message) -> None:
        sequencer = self.sequencer
        match message:
            case msg.Heartbeat():
                if not self.state.is_as_told(message):
                    self.state.tell_of_stations()
                    sequencer.succession.hear(message)
                sequencer.watch.hear_heartbeat(message)
            case msg.MissedPass() | msg.Alarm():
                sequencer.watch.hear(message)
            case msg.Downlinked() | msg.StationTelemetry() | msg.StationReport():
                sequencer.reception.hear(message)
            case msg.HungUp():
                sequencer.submissions.hung_up(message)
            case msg.Admit():
                spawn(self._reply(message, self._admit(message)))
            case msg.Cancel():
                spawn(self._reply(message, self._cancel(message)))
            case msg.AskRuns():
                spawn(self._reply(message, self._ask_owner(message)))
            case _ if isinstance(message, SequencerCall):
                spawn(self._reply(message, sequencer.answer(message)))

    def _crowded_s(self, request: msg.Admit) -> float:
        """Take in what a try's site has turned away, and return for how long any site has turned its own job away."""
        mark, now_s = mark_of(request.who.owner, request.job.key), self.state.now_s
        retry_s = self.state.membership.first_tries.retry_s
        self._turned_away.add(request.turned_away_s, now_s, retry_s)
        if crowded_s := self._turned_away.wait(mark, now_s):
            self._turned_away.add({mark: crowded_s}, now_s, retry_s)  # Its client is still trying.
        # The wait ends when the site received this try, and not when that has reached the leader.
        return max(request.turned_away_s.get(mark, 0), crowded_s - max(0, now_s - request.received_s))

    async def _admit(self, request: msg.Admit) -> Answer:
        answering = self.sequencer.submissions.answer(request, self._crowded_s(request))
        answer = await self._about_job(request.job.key, answering)
        mark, now_s = mark_of(request.who.owner, request.job.key), self.state.now_s
        if answer.record or answer.is_refusal:
            self._turned_away.forget(mark)
        elif answer.limit == BUSY.limit:
            # Its next tries may get no credit, and its submission would then be forgotten.
            self._turned_away.add(
                {mark: now_s - request.received_s}, now_s, self.state.membership.first_tries.retry_s
            )
        grant = self.sequencer.queue.grant(
            request.caller, request.who, is_urgent=request.job.priority == "urgent"
        )
        return replace(answer, grant=replace(grant, awaited=self.sequencer.submissions.awaited()))

    async def _cancel(self, request: msg.Cancel) -> Answer:
        try:
            return await self._ask_owner(request)
        except Unavailable:  # A shard knows nothing of a job that is closed.
            record = await self._registry.shown(request.key) if self.term.is_open else None
            if record is None or not record.ended:
                raise
            return answer_cancel(record)

    async def _ask_owner(self, call: msg.Cancel | msg.AskRuns) -> Answer:
        return (await self._about_job(call.key, self.sequencer.shards.of(call.key).ask(Call(call)))).answer

    async def _about_job(self, key: str, work: Awaitable[_Result]) -> _Result:
        """A bug costs only the call that has met it."""
        try:
            return await work
        except (Deposed, Unavailable):
            raise
        except Exception as error:
            self.sequencer.jobs.log_bug(key, Bug.of(error))
            raise Unavailable from error

    async def _reply(
        self, request: msg.Admit | msg.Cancel | msg.AskRuns | SequencerCall, answering: Awaitable[Answer]
    ) -> None:
        answer = Answer(503, reason="ground control could not be sure; ask again")
        try:
            answer = await answering
        except Overtaken as overtaken:
            answer = overtaken.answer
        except TokensChanged:
            if isinstance(request, msg.Admit) and request.tokens_revision:
                answer = TOKENS_CHANGED
        except Unavailable:
            pass
        except Deposed:
            self.term.resign()
        if isinstance(request, msg.Admit | msg.Cancel) and answer.code < 300:
            answer = replace(answer, mark=self._host.witness.sealed)
        if not (answer.code == 503 and self._may_pass_on(request) and self.pass_on(request)):
            self._tell(request.caller, msg.Reply(request.call_id, answer))

    def _may_pass_on(self, request: msg.Message) -> bool:
        """A job that has a plan here may be saved, and the next term would take its first submission for a repeat."""
        has_plan = isinstance(request, msg.Admit) and request.job.key in self.sequencer.committer.ledger.held
        return self.term.is_renewed and not has_plan
