import asyncio
import math
from functools import partial
from unittest.mock import Mock

import pytest

from overfly.runtime.node.shard_process import ShardProcessHost


@pytest.mark.parametrize(
    ("stepped_s", "may_speak"), [(-math.inf, True), (90, True), (99.5, False), (43_200, False)]
)
def test_a_shard_says_nothing_and_ends_once_its_clock_has_stepped(
    monkeypatch: pytest.MonkeyPatch, stepped_s: float, may_speak: bool
) -> None:
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: Mock(call_later=lambda _, callback: callback()))
    host, stream = Mock(_started_s=100, speed=1, clock=Mock(stepped_s=lambda: stepped_s)), Mock()
    host._has_steady_clock = partial(ShardProcessHost._has_steady_clock, host)
    ShardProcessHost._send_unless_stepped(host, stream, Mock())
    ShardProcessHost.tell(host, "svalbard", b"a command")
    assert stream.send.called == host._stations.tell.called == may_speak
    assert host.end.call_count == (0 if may_speak else 2)
