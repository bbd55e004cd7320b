"""Compiles the numeric kernels, or loads them from the cache of compiled code. `make setup` runs this once."""

import multiprocessing

from overfly.contacts import energy, routes
from overfly.imaging import imager
from overfly.orbits import slew
from overfly.planning.warm_up import warm_up as warm_up_planner

_WARM_UPS = (warm_up_planner, imager.warm_up, routes.warm_up, energy.warm_up, slew.warm_up)


def warm_up() -> None:
    """Load the compiled numeric kernels, compiling them first if they are not cached.

    Compiling takes a minute in one process, so child processes do it in parallel.
    """
    children = [multiprocessing.get_context("fork").Process(target=work, daemon=True) for work in _WARM_UPS]
    for child in children:
        child.start()
    for child in children:
        child.join()
    for work in _WARM_UPS:
        work()


if __name__ == "__main__":
    warm_up()
