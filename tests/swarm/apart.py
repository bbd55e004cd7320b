"""Makes a leader's stream behave as one between two processes. As a pytest plug-in, it does so for every test:

pytest -p tests.swarm.apart tests/simulation/test_moves.py
"""

from collections import Counter
from collections.abc import Callable

import pytest

from overfly.ground.leader import Leader
from overfly.ground.stream.messages import Asked, ToSequencer, ToShard
from overfly.model import codec

DELAY_WALL_S = 0.001


def keep_apart(
    patch: Callable[[object, str, object], None], delay_wall_s: float = DELAY_WALL_S
) -> Counter[type]:
    """Have each message encoded, and arrive later. Return a running count of the kinds that are sent."""
    sent = Counter[type]()

    def carrying(deliver: Callable[[Leader, codec.Message], None], kinds: object) -> object:
        def carry(leader: Leader, message: codec.Message) -> None:
            sent[type(message.request if isinstance(message, Asked) else message)] += 1
            host, copy = leader.state._host, codec.decode(codec.encode(message), kinds)
            assert copy == message, f"{type(message).__name__} does not survive encoding"
            # The speed may change, and no message may overtake another.
            leader.arrival_s = max(vars(leader).get("arrival_s", 0), host.now() + delay_wall_s * host.speed)
            host.at(leader.arrival_s, lambda: deliver(leader, copy))

        return carry

    patch(Leader, "_to_shard", carrying(Leader._to_shard, ToShard))
    patch(Leader, "_to_sequencer", carrying(Leader._to_sequencer, ToSequencer))
    return sent


@pytest.fixture(autouse=True)
def apart(monkeypatch: pytest.MonkeyPatch) -> None:
    keep_apart(monkeypatch.setattr)
