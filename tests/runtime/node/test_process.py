"""What a node's process does besides running its core."""

import asyncio
import gc
import weakref

import pytest

from overfly.runtime.node import process


class Leader:
    def __init__(self) -> None:
        self.part = self


def test_a_site_frees_a_term_that_has_ended_without_waiting_for_the_collector(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(process, "ROUND_WALL_S", 0)

    async def is_freed(terms_ended: int) -> bool:
        leader = weakref.ref(Leader())
        freeing = asyncio.create_task(process.free_ended_terms(lambda: terms_ended))
        for _ in range(5):
            await asyncio.sleep(0)
        freeing.cancel()
        return leader() is None

    gc.disable()
    try:
        assert not asyncio.run(is_freed(0))
        assert asyncio.run(is_freed(1))
    finally:
        gc.enable()
