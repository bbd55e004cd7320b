"""Compiles the numeric kernels, or loads them if that has been done. `make setup` runs this once."""

import multiprocessing
from collections.abc import Callable

from overfly.imaging import imager
from overfly.orbits import routes
from overfly.planning import planner

_WARM_UPS = (planner.warm_up, imager.warm_up, routes.warm_up)


def warm_up(meanwhile: Callable[[], None] = lambda: None) -> None:
    """Load the kernels. Compiling takes a minute in one process, so children first fill the cache in parallel."""
    children = [multiprocessing.get_context("fork").Process(target=work, daemon=True) for work in _WARM_UPS]
    for child in children:
        child.start()
    meanwhile()
    for child in children:
        child.join()
    for work in _WARM_UPS:
        work()


if __name__ == "__main__":
    warm_up()
