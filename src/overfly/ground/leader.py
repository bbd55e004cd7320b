"""Ground control for one term: a sequencer, a shard, and the stream that joins them.

They share only the `SiteParts`. Each message from the network goes to the one that owns its subject.
"""

from collections.abc import Awaitable

from overfly.ground.network import messages as msg
from overfly.ground.network.tickets import Overtaken
from overfly.ground.records.writer import Deposed
from overfly.ground.sequencer.sequencer import Sequencer, SequencerCall
from overfly.ground.shard.shard import Shard
from overfly.ground.site_parts import SiteParts
from overfly.model.codec import Message
from overfly.model.errors import Unavailable
from overfly.model.future import spawn
from overfly.model.job import Answer


class Leader:
    def __init__(self, site: SiteParts, term: int) -> None:
        self._tell = site.tell
        self.shard = Shard(site, term, self._to_sequencer)
        self.sequencer = Sequencer(site, term, self._to_shard)
        self.state, self.term = self.sequencer.state, self.sequencer.state.term

    def _to_sequencer(self, message: Message) -> None:
        self.sequencer.link.receive(message)

    def _to_shard(self, message: Message) -> None:
        self.shard.link.receive(message)

    async def recover(self) -> None:
        await self.sequencer.recover()

    def handle(self, message: msg.Message) -> None:
        sequencer, shard = self.sequencer, self.shard
        match message:
            case msg.Downlinked() | msg.StationTelemetry() | msg.MissedPass() | msg.Alarm() | msg.Heartbeat():
                sequencer.watch.hear(message)
            case msg.StationReport():
                shard.station_reported(message)
            case msg.HungUp():
                shard.submissions.hung_up(message)
            case msg.Admit() | msg.Cancel() | msg.AskRuns():
                spawn(self._reply(message, shard.answer(message)))
            case _ if isinstance(message, SequencerCall):
                spawn(self._reply(message, sequencer.answer(message)))

    async def _reply(self, request: msg.Request, answering: Awaitable[Answer]) -> None:
        answer = Answer(503, reason="ground control could not be sure; ask again")
        try:
            answer = await answering
        except Overtaken as overtaken:
            answer = overtaken.answer
        except Unavailable:
            pass
        except Deposed:
            self.term.resign()
        self._tell(request.caller, msg.Reply(request.call_id, answer))
