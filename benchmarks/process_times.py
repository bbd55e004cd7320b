"""Says how much processor time each kind of process takes in a run, by sampling this process's descendants."""

import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psutil

from overfly.model.fleets.fleet import Fleet
from overfly.model.timeouts import CALL_WALL_S


@contextmanager
def cpu_by_kind(fleet: Fleet) -> Iterator[dict[str, float]]:
    """Yield a table of seconds, which is filled when the block ends. It lacks each process's last moments."""
    latest: dict[psutil.Process, tuple[str, float]] = {}
    totals, over = defaultdict[str, float](float), threading.Event()

    def sample() -> None:
        while not over.wait(CALL_WALL_S):
            for process in psutil.Process().children(recursive=True):
                with suppress(psutil.Error), process.oneshot():
                    latest[process] = process.name(), sum(process.cpu_times()[:2])

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield totals
    finally:
        over.set()
        sampler.join()
    for name, cpu_s in latest.values():
        totals[kind_of(name, fleet)] += cpu_s


def cpu_so_far(fleet: Fleet) -> dict[str, float]:
    """Return the seconds that the living processes of each kind have taken."""
    totals = defaultdict[str, float](float)
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            totals[kind_of(process.name(), fleet)] += sum(process.cpu_times()[:2])
    return totals


def kind_of(name: str, fleet: Fleet) -> str:
    if name in fleet.sites:
        return f"site {name}"
    if name in fleet.index:
        return "other stations" if fleet.is_station(name) else "satellites"
    return name
