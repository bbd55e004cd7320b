"""Makes a leader's stream behave as one between two processes. As a pytest plug-in, it does so for every test:

pytest -p tests.swarm.apart tests/simulation/test_moves.py
"""

from collections import Counter
from collections.abc import Callable

import pytest
from msgspec import json

from overfly.ground.stream.messages import Asked, Fenced, Log
from overfly.model import codec
from overfly.simulation.shards import Pipe

DELAY_WALL_S = 0.001


def keep_apart(
    patch: Callable[[object, str, object], None], delay_wall_s: float = DELAY_WALL_S
) -> Counter[type]:
    """Have each message encoded, and arrive later. Return a running count of the kinds that are sent."""
    sent, start, carry = Counter[type](), Pipe.__init__, Pipe.carry

    def counted(pipe: Pipe, message: codec.Message, deliver: Callable[[codec.Message], None]) -> None:
        def checked(copy: codec.Message) -> None:
            is_same = copy == message or (
                isinstance(getattr(message, "request", None), Log | Fenced)
                and json.encode(copy) == json.encode(message)
            )
            assert is_same, f"{message} does not survive encoding"
            deliver(copy)

        sent[type(message.request if isinstance(message, Asked) else message)] += 1
        carry(pipe, message, checked)

    patch(Pipe, "__init__", lambda pipe, machine, _, kinds: start(pipe, machine, lambda: delay_wall_s, kinds))
    patch(Pipe, "carry", counted)
    return sent


@pytest.fixture(autouse=True)
def apart(monkeypatch: pytest.MonkeyPatch) -> None:
    keep_apart(monkeypatch.setattr)
