"""Carries out a shard's deeds: it signs and sends its jobs' commands, and has the sequencer log their events.

- A command, or a message to a station, goes on the shard's own stream to that station. If there is none, the sequencer
  passes the bytes on.
- It first waits until the sequencer has logged all earlier events of its job. So the log explains whatever a node does.
- Word of other holders joins that of the other jobs for the same satellite: see `bulletins.py`.
- A fenced deed goes to the sequencer, which holds its bytes behind the fence.

A deed that needs the sequencer is kept until that has confirmed it, so that the next one can be asked.
`journal/shards-send-their-own-commands.md` says why a shard that has been replaced can do no harm.
"""

from collections.abc import Container
from dataclasses import dataclass, field
from functools import partial
from itertools import count

from msgspec.structs import replace

from overfly.dtn.proofs import Warrantor
from overfly.dtn.signatures import Signatory
from overfly.ground.bugs import Bug, RemoteBug
from overfly.ground.jobs import actions as act
from overfly.ground.network import messages as msg
from overfly.ground.network.open_streams import OpenStreams
from overfly.ground.shard.bulletins import Bulletins
from overfly.ground.stream import messages as said
from overfly.ground.stream.link import Link
from overfly.ground.uplink import CommandRouter, Uplinks
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.messaging.messages import Bulletin, EndJobs, Execute
from overfly.model.ports import ShardHost

_Sending = act.SendToSatellite | act.Notify | act.SendToStation
_Event = act.Log | act.LogFailure
Deed = _Sending | _Event | act.IfStillLeading


@dataclass(slots=True)
class _Hold:
    """Keeps a job's messages back while some of its events are unconfirmed."""

    events: int = 0
    numbers: list[int] = field(default_factory=list)
    lifted: Future[None] = field(default_factory=Future)


class Deeds:
    link: Link
    """The stream to the present sequencer."""

    def __init__(self, host: ShardHost, router: CommandRouter) -> None:
        self._host, self._router = host, router
        self._warrantor = Warrantor(host.sealing_key, host.signing_key)
        self.mark = b""
        """The witnesses' mark, which each command takes to its satellite: see `runtime/etcd/witnesses.py`."""
        self._packed: list[said.Relay] = []
        self._uplinks = Uplinks(host, Signatory(host, lambda: self.mark, on_ground=True), router, self._pack)
        self.streams = OpenStreams[str, bytes](host, self._relay_again)
        self._bulletins = Bulletins(host, self._send_bulletin)
        self._numbers = count()
        self._unconfirmed: dict[int, tuple[str, Deed]] = {}
        self._holds: dict[str, _Hold] = {}

    def do(self, key: str, deed: Deed) -> None:
        self._unconfirmed[number := next(self._numbers)] = key, deed
        if isinstance(deed, act.IfStillLeading):
            fenced = (
                _as_log(one) if isinstance(one, _Event) else self._as_relay(key, one) for one in deed.actions
            )
            self._ask(number, said.Fenced(key, tuple(filter(None, fenced))))
        elif isinstance(deed, _Event):
            self._ask(number, _as_log(deed))
        elif key in self._holds:
            self._holds[key].numbers.append(number)
        else:
            self._send(number)

    async def until_told(self, key: str) -> None:
        """Wait until word of a job's end has left."""
        if hold := self._holds.get(key):
            await hold.lifted

    def tell_of_ends(self, held: said.StillHeld) -> None:
        """Tell a satellite of the ended jobs that it has listed, unless word of them has crossed its telemetry."""
        satellite, is_on_its_way = held.satellite, self._uplinks.end_is_on_its_way
        untold = tuple(job for job in held.jobs if not is_on_its_way(satellite, job.key, held.at_s))
        if untold and (way := self._router.route(satellite)):
            self.do(untold[0].key, act.SendToSatellite(satellite, EndJobs(untold), way))

    def unsettled(self) -> set[str]:
        """Return the jobs with a deed that may not have been done, and cannot simply be done again."""
        return {key for key, deed in self._unconfirmed.values() if not _is_repeatable(deed)}

    def take_repeats(self, kept: Container[str]) -> list[tuple[str, act.Action]]:
        """Forget the deeds of an ended stream. Return those of the `kept` jobs, with routes that are still open."""
        lost, self._unconfirmed, self._holds = self._unconfirmed.values(), {}, {}
        return [(key, again) for key, deed in lost if key in kept and (again := self._renewed(deed))]

    def _send(self, number: int) -> None:
        key, deed = self._unconfirmed[number]
        if isinstance(deed, act.Notify):
            del self._unconfirmed[number]
            return self._bulletins.add(key, deed.satellite, deed.word)
        relay = self._as_relay(key, deed)
        if relay and relay.station not in self.streams:
            return self._ask(number, relay)
        del self._unconfirmed[number]
        if relay:
            self.streams.note(relay.station, relay.encoded)
            self._host.tell(relay.station, relay.encoded)

    def _send_bulletin(self, key: str, satellite: str, bulletin: Bulletin) -> None:
        if way := self._router.route(satellite):
            self.do(key, act.SendToSatellite(satellite, bulletin, way))

    def _relay_again(self, station: str, lately: list[bytes]) -> None:
        for encoded in lately:
            self.link.ask(said.Relay(station, encoded))

    def _ask(self, number: int, deed: said.Deed | said.Fenced) -> None:
        key, parts = self._unconfirmed[number][0], deed.deeds if isinstance(deed, said.Fenced) else (deed,)
        if has_event := any(isinstance(part, said.Log) for part in parts):
            self._holds.setdefault(key, _Hold()).events += 1
        reply = self.link.ask(deed)
        reply.when_done(partial(self._confirmed, number, reply, has_event=has_event))

    def _confirmed(self, number: int, reply: Future[said.Done], *, has_event: bool) -> None:
        try:
            self.mark = reply.result().mark
        except Unavailable:
            return  # The stream has ended.
        except RemoteBug as error:
            self.link.send(said.Erred(self._unconfirmed[number][0], error.bug))
        key, _ = self._unconfirmed.pop(number)
        if has_event:
            self._holds[key].events -= 1
            if not self._holds[key].events:
                hold = self._holds.pop(key)
                for held in hold.numbers:
                    self._send(held)
                hold.lifted.resolve(None)

    def _renewed(self, deed: act.Action) -> act.Action | None:
        if isinstance(deed, act.IfStillLeading):
            fenced = tuple(filter(None, map(self._renewed, deed.actions)))
            return act.IfStillLeading(fenced) if fenced else None
        if not isinstance(deed, act.SendToSatellite):
            return deed
        word, way = deed.telecommand, self._router.route(deed.satellite)
        word = replace(word, is_unbooked=True) if isinstance(word, Execute) else word
        return act.SendToSatellite(deed.satellite, word, way) if way else None

    def _as_relay(self, key: str, action: act.Action) -> said.Relay | None:
        """Return the bytes for a station, or None after a bug. To the job, that is a lost message."""
        try:
            match action:
                case act.SendToSatellite(satellite=satellite, telecommand=Execute() as execute):
                    command = self._warrantor.warranted(satellite, execute.command)
                    self._uplinks.send(satellite, replace(execute, command=command), action.way)
                case act.SendToSatellite():
                    self._uplinks.send(action.satellite, action.telecommand, action.way)
                case act.SendToStation():
                    self._pack(action.station, action.message)
                case _:
                    raise TypeError(f"{type(action).__name__} is not for a station")
        except Exception as error:
            self.link.send(said.Erred(key, Bug.of(error)))
        return self._packed.pop() if self._packed else None

    def _pack(self, station: str, message: msg.Message) -> None:
        self._packed.append(said.Relay(station, msg.encode(message)))


def _as_log(event: _Event) -> said.Log:
    return said.Log(*(event.event if isinstance(event, act.Log) else event.failure).line())


def _is_repeatable(deed: Deed) -> bool:
    """An event would count twice, and an order to delete may rest on copies that have been lost since."""
    if isinstance(deed, act.IfStillLeading):
        return all(
            isinstance(one, act.SendToSatellite) and isinstance(one.telecommand, Execute)
            for one in deed.actions
        )
    return not isinstance(deed, act.Log)
