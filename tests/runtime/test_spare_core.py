"""A large host keeps one core for whichever site leads."""

import asyncio
import os

import pytest

from overfly.runtime import spare_core
from overfly.runtime.spare_core import LEAST_CORES, SpareCore


def masks_set(monkeypatch: pytest.MonkeyPatch, cores: set[int]) -> list[set[int]]:
    """Return the cores that a site's thread asks for, as it starts, wins a term and loses it."""
    masks, leads = list[set[int]](), [False]
    monkeypatch.setattr(os, "sched_setaffinity", lambda _, mask: masks.append(set(mask)))
    monkeypatch.setattr(spare_core, "BEAT_WALL_S", 0)

    async def live() -> None:
        (core := SpareCore(cores)).keep_off()
        using = asyncio.create_task(core.use_while(lambda: leads[0]))
        for leads[0] in (False, False, True, True, True, False, False, False):
            await asyncio.sleep(0)
        using.cancel()

    asyncio.run(live())
    return masks


def test_only_the_leader_may_use_the_spare_core_and_it_is_not_tied_to_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    others, spare = set(range(2, LEAST_CORES + 1)), {40}
    assert masks_set(monkeypatch, others | spare) == [others, spare, others | spare, others]


def test_a_small_host_spares_none(monkeypatch: pytest.MonkeyPatch) -> None:
    assert masks_set(monkeypatch, set(range(LEAST_CORES - 1))) == []


def test_a_site_goes_on_if_its_cores_have_been_taken_away() -> None:
    before = os.sched_getaffinity(0)
    SpareCore(set(range(5000, 5000 + LEAST_CORES))).keep_off()
    assert os.sched_getaffinity(0) == before
