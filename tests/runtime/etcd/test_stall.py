"""A leader gives way only if it commits nothing for long, and the others can do without it."""

import asyncio
from collections.abc import Iterable
from typing import Any

import pytest

from overfly.model.errors import Unavailable
from overfly.runtime.etcd import stall


class Over(Exception):
    pass


class ScriptedEtcd:
    """Gives one of `indexes` at each look. With 0 it does not answer, and with None it does not lead."""

    def __init__(self, indexes: Iterable[int | None], *, commits: bool = False) -> None:
        self._indexes, self._commits, self._added = list(indexes), commits, 0

    async def committed_as_leader(self) -> int | None:
        if not self._indexes:
            raise Over
        if (index := self._indexes.pop(0)) == 0:
            raise Unavailable("no answer")
        return index and index + self._added

    async def propose_nothing(self) -> None:
        if not self._commits:
            raise Unavailable("not in time")
        self._added += 1


@pytest.mark.parametrize(
    ("etcd", "spared", "gives_way"),
    [
        pytest.param(ScriptedEtcd([7] * 50), True, True, id="stalled"),
        pytest.param(ScriptedEtcd([7] * 50), False, False, id="needed"),
        pytest.param(ScriptedEtcd([7] * 50, commits=True), True, False, id="idle"),
        pytest.param(ScriptedEtcd(1 + look // 9 for look in range(50)), True, False, id="slow"),
        pytest.param(ScriptedEtcd([7, *[0] * 50, 7, 8]), True, False, id="silent"),
        pytest.param(ScriptedEtcd([None] * 50), True, False, id="follower"),
    ],
)
def test_only_a_stalled_leader_gives_way(
    etcd: Any, spared: bool, gives_way: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(stall, "LOOK_EVERY_S", 0)
    if gives_way:
        asyncio.run(stall.wait_for_stall(etcd, lambda: spared))
    else:
        with pytest.raises(Over):
            asyncio.run(stall.wait_for_stall(etcd, lambda: spared))
