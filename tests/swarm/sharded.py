"""Plays any trial with one to four shards, whose messages are encoded and take time, and kills and freezes them.

It also reboots, pauses and cuts off the sequencer's site, a shard's site, or both at once. It has shards replaced
that go on sending, and cuts stations off from one shard. Any of that may strike a link shard as telemetry comes.
"""

from functools import partial
from random import Random
from typing import Any
from unittest.mock import patch

from overfly.ground.network.messages import Downlinked, decode
from overfly.ground.stream import messages as said
from overfly.ground.stream.admission import Call, NewJob
from overfly.ground.stream.requests import Outcome, Verdict
from overfly.model.codec import Message
from overfly.simulation.shards import SimulatedShard, SimulatedStream
from overfly.simulation.station_streams import StreamNews
from overfly.workloads.faults import Fault
from tests.swarm.trial import Trial

SPAN_S = 7200
DELAYS_WALL_S = (0.0002, 0.002, 0.002, 0.02)
FREEZES_WALL_S = (0.1, 0.6, 1.5, 2.5, 10, 60)
MOMENTS = (
    Outcome,
    said.Move,
    said.Hold,
    said.AskRepair,
    Verdict,
    said.Inherited,
    Call,
    said.Replied,
)
"""A shard may be struck just as one of these is sent to it. A new job counts as a `Call`, and as an `Outcome`."""
SITE_MOMENTS = (*MOMENTS, said.AskAccount, said.Begin, said.Reported)
STREAM_MOMENTS = (said.Done, said.Done, said.Reported)
"""A shard sends most of its commands when it gets one of these."""
SITE_FAULTS_WALL_S = (0.3, 0.9, 1.2, 2.5, 6, 25)


def kind_of(message: Message) -> type:
    """Return the kind of a notice, of a request, or of a reply's result if it has one."""
    return type(getattr(message, "request", None) or getattr(message, "result", None) or message)


def sharded(seed: int, base: type[Trial]) -> type[Trial]:
    rng, for_sites = Random(f"{seed} shards"), Random(f"{seed} shards' sites")
    for_streams = Random(f"{seed} shards' streams")
    for_links = Random(f"{seed} link shards")

    class ShardedTrial(base):
        def __init__(self, *given: Any, policy: str = "", **more: Any) -> None:
            self._delay_wall_s = rng.choice(DELAYS_WALL_S)
            super().__init__(*given, policy=f"{policy}\nshards.count = {rng.randint(1, 4)}", **more)
            self._aimed = rng.choices(MOMENTS, k=rng.choice((0, 1, 3, 8)))
            self._aimed_at_sites = for_sites.choices(SITE_MOMENTS, k=for_sites.choice((0, 2, 5, 12)))
            self._aimed_at_streams = for_streams.choices(STREAM_MOMENTS, k=for_streams.choice((0, 2, 5, 12)))
            self._aimed_at_links = for_links.choice((0, 1, 3, 8))
            for _ in range(rng.choice((0, 0, 1, 3))):
                self.world.timeline.at(rng.uniform(0, SPAN_S), self._strike_any)
            self.busy_until_s = max(self.busy_until_s, SPAN_S)

        def prepare(self) -> None:
            super().prepare()
            self.world.stream_delay_wall_s = lambda: rng.uniform(0, self._delay_wall_s)

        def judge(self) -> Any:
            send, from_station = SimulatedStream.send, SimulatedShard.from_station

            def strike_and_hear(shard: SimulatedShard, station: str, news: StreamNews) -> None:
                is_telemetry = isinstance(news, bytes) and isinstance(decode(news), Downlinked)
                if (
                    is_telemetry
                    and self._aimed_at_links
                    and for_links.random() < 0.1
                    and shard in self.shards()
                ):
                    self._aimed_at_links -= 1
                    self._strike_link(shard, station)
                from_station(shard, station, news)

            def send_and_strike(stream: SimulatedStream, message: Message) -> None:
                send(stream, message)
                for kind in (Call, Outcome) if isinstance(message, NewJob) else (kind_of(message),):
                    strike_if_aimed(stream, kind)

            def strike_if_aimed(stream: SimulatedStream, kind: type) -> None:
                chance = 0.7 if kind in (said.Move, said.Hold) else 0.15
                if (shard := stream.shard) and kind in self._aimed and rng.random() < chance:
                    self._aimed.remove(kind)
                    after_s = rng.choice((0, 0, 1, 3)) * self._delay_wall_s * shard.speed
                    self.world.timeline.after(after_s, partial(self._strike, shard))
                if shard and kind in self._aimed_at_sites and for_sites.random() < 2 * chance:
                    self._aimed_at_sites.remove(kind)
                    after_s = for_sites.choice((0, 0, 1, 3)) * self._delay_wall_s * shard.speed
                    self.world.timeline.after(after_s, partial(self._strike_sites, shard.name))
                if shard and kind in self._aimed_at_streams and for_streams.random() < chance:
                    self._aimed_at_streams.remove(kind)
                    self._strike_streams(shard)

            with (
                patch.object(SimulatedStream, "send", send_and_strike),
                patch.object(SimulatedShard, "from_station", strike_and_hear),
            ):
                outcome = super().judge()
            outcome.figures["shards lost"] = sum(event["event"] == "shard_lost" for event in self.events)
            resumed = (event for event in self.events if event["event"] == "shard_resumed")
            outcome.figures["controllers kept"] = sum(event["kept"] for event in resumed)
            return outcome

        def _strike_sites(self, shards_site: str) -> None:
            if self.offer is None:
                return
            both = sorted({self.leader(), shards_site})
            for site in for_sites.choice(([self.leader()], [self.leader()], [shards_site], both)):
                for_s = round(for_sites.choice(SITE_FAULTS_WALL_S) * self.world.timeline.speed, 1)
                if (kind := for_sites.choice(("reboot", "pause", "isolate"))) == "isolate":
                    self.offer(Fault(self.now_s, kind, nodes=(site,), for_s=for_s))
                else:
                    self.offer(Fault(self.now_s, kind, site, for_s=for_s))

        def _strike_streams(self, shard: SimulatedShard) -> None:
            for_s = for_streams.choice(FREEZES_WALL_S) * shard.speed
            if for_streams.random() < 0.5:
                return self.strand_shard(shard, for_streams.choice((0, for_s, for_s)))
            stations = [station.name for station in self.world.fleet.stations]
            count = for_streams.choice((1, 1, len(stations) // 2, len(stations)))
            self.cut_shard_from(shard, for_streams.sample(stations, count), for_s)

        def _strike_link(self, shard: SimulatedShard, station: str) -> None:
            for_s = for_links.choice(FREEZES_WALL_S) * shard.speed
            for_links.choice(
                (
                    partial(self.strike_shard, shard),
                    partial(self.strike_shard, shard, for_s),
                    partial(self.strand_shard, shard),
                    partial(self.cut_shard_from, shard, [station], for_s),
                )
            )()

        def _strike_any(self) -> None:
            if shards := self.shards():
                self._strike(rng.choice(shards))

        def _strike(self, shard: SimulatedShard) -> None:
            self.strike_shard(shard, rng.choice((None, rng.choice(FREEZES_WALL_S) * shard.speed)))

    return ShardedTrial
