"""The process in which STAPI's areas are worked out."""

import asyncio
import math
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
import uvloop

from overfly.api.stapi.geometry import LIMITS, GeometryWorker, Limits
from overfly.imaging.footprints import footprint
from overfly.model.errors import InputError, Unavailable
from overfly.orders.areas import tiles_of

POINT = {"type": "Point", "coordinates": [4.14, 51.95]}


def star(spikes: int) -> dict[str, object]:
    """A valid polygon whose every edge lies near very many others, which makes it slow to check."""
    turns = [(math.pi * n / spikes, 0.001 if n % 2 else 0.1) for n in range(2 * spikes)]
    ring = [[radius * math.cos(angle), radius * math.sin(angle)] for angle, radius in turns]
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}


@pytest.mark.parametrize(
    "limits", [LIMITS._replace(cpu_s=0.3), Limits(cpu_s=3600, memory_mb=12)], ids=["time", "memory"]
)
def test_an_area_beyond_the_limits_is_explained_and_the_next_is_served(limits: Limits) -> None:
    async def scenario() -> None:
        worker = GeometryWorker(limits)
        with pytest.raises(InputError, match=r"geometry: is too intricate.*simplify it"):
            await worker.tiles_of(star(50_000))
        assert await worker.tiles_of(POINT) == tiles_of(POINT)

    uvloop.run(scenario())


def test_it_answers_as_the_library_does_and_outlasts_its_worker() -> None:
    async def scenario() -> None:
        worker, others = GeometryWorker(), psutil.Process().children()
        assert await worker.footprint(tiles_of(POINT)) == footprint(tiles_of(POINT))
        with pytest.raises(InputError, match="not on Earth"):
            await worker.tiles_of({"type": "Point", "coordinates": [0, 100]})
        [process] = (child for child in psutil.Process().children() if child not in others)
        process.kill()
        with suppress(Unavailable):  # If it is asked before its death is seen.
            await worker.tiles_of(POINT)
        assert await worker.tiles_of(POINT) == tiles_of(POINT)

    uvloop.run(scenario())


def test_a_paused_worker_ends_with_its_site() -> None:
    """A paused process cannot notice that its socket has closed, so the kernel must end it."""
    script = """if True:
        import asyncio
        from overfly.api.stapi.geometry import GeometryWorker

        async def main():
            worker = GeometryWorker()
            await worker.tiles_of({"type": "Point", "coordinates": [4, 52]})
            print(flush=True)
            await asyncio.Event().wait()

        asyncio.run(main())
    """
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as site:
        assert site.stdout is not None
        assert site.stdout.readline()
        (worker,) = psutil.Process(site.pid).children()
        worker.suspend()
        site.kill()
    with suppress(psutil.NoSuchProcess):
        with suppress(psutil.TimeoutExpired):
            worker.wait(10)
        status = worker.status()
        worker.kill()
        assert status == psutil.STATUS_ZOMBIE


def test_one_holders_intricate_areas_do_not_hold_up_anothers_page(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("overfly.orders.limited_worker.REST_PER_CPU_S", 1e6)

    async def scenario() -> None:
        worker = GeometryWorker(LIMITS._replace(cpu_s=0.3))
        flood = [asyncio.create_task(worker.tiles_of(star(50_000), "greedy")) for _ in range(3)]
        with suppress(InputError):
            await flood[0]
        monkeypatch.setattr("overfly.orders.limited_worker.REST_PER_CPU_S", 0)
        for _ in range(5):
            await worker.footprint(tiles_of(POINT), "modest")
        assert [task.done() for task in flood] == [True, False, False]

    uvloop.run(scenario())
