"""Plays any trial with one to four shards, whose messages are encoded and take time, and kills and freezes them."""

from functools import partial
from random import Random
from typing import Any
from unittest.mock import patch

from overfly.ground.stream import messages as said
from overfly.model.codec import Message
from overfly.simulation.shards import SimulatedShard
from tests.swarm.trial import Trial

SPAN_S = 7200
DELAYS_WALL_S = (0.0002, 0.002, 0.002, 0.02)
FREEZES_WALL_S = (0.1, 0.6, 1.5, 2.5, 10, 60)
MOMENTS = (
    said.Outcome,
    said.Move,
    said.Hold,
    said.AskRepair,
    said.Verdict,
    said.Inherited,
    said.Call,
    said.Replied,
)
"""A shard may be struck just as one of these is sent to it."""


def kind_of(message: Message) -> type:
    """Return the kind of a notice, of a request, or of a reply's result if it has one."""
    return type(getattr(message, "request", None) or getattr(message, "result", None) or message)


def sharded(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} shards")

    class ShardedTrial(base):
        def __init__(self, *given: Any, policy: str = "", **more: Any) -> None:
            self._delay_wall_s = rng.choice(DELAYS_WALL_S)
            super().__init__(*given, policy=f"{policy}\nshards.count = {rng.randint(1, 4)}", **more)
            self._aimed = rng.choices(MOMENTS, k=rng.choice((0, 1, 3, 8)))
            for _ in range(rng.choice((0, 0, 1, 3))):
                self.world.timeline.at(rng.uniform(0, SPAN_S), self._strike_any)
            self.busy_until_s = max(self.busy_until_s, SPAN_S)

        def prepare(self) -> None:
            super().prepare()
            self.world.stream_delay_wall_s = lambda: rng.uniform(0, self._delay_wall_s)

        def judge(self) -> Any:
            send = SimulatedShard.send

            def send_and_strike(shard: SimulatedShard, message: Message) -> None:
                send(shard, message)
                chance = 0.7 if (kind := kind_of(message)) in (said.Move, said.Hold) else 0.15
                if kind in self._aimed and rng.random() < chance:
                    self._aimed.remove(kind)
                    after_s = rng.choice((0, 0, 1, 3)) * self._delay_wall_s * shard.speed
                    self.world.timeline.after(after_s, partial(self._strike, shard))

            with patch.object(SimulatedShard, "send", send_and_strike):
                outcome = super().judge()
            outcome.figures["shards lost"] = sum(event["event"] == "shard_lost" for event in self.events)
            return outcome

        def _strike_any(self) -> None:
            if shards := self.shards():
                self._strike(rng.choice(shards))

        def _strike(self, shard: SimulatedShard) -> None:
            self.strike_shard(shard, rng.choice((None, rng.choice(FREEZES_WALL_S) * shard.speed)))

    return ShardedTrial
