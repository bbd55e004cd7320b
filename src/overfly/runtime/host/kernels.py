"""python -m overfly.runtime.host.kernels [--list]

Compiles the numeric kernels that the cache lacks. `make setup` runs this. After a change to the types that Python gives
a kernel, `--list` writes `compiling/signatures.json` anew.
"""

import sys
from functools import partial

from overfly.compiling import pool
from overfly.contacts import energy, routes
from overfly.contacts.plan import ContactPlan
from overfly.contacts.tuning import Tuning
from overfly.imaging import imager
from overfly.orbits import slew
from overfly.planning.warm_up import tiny_fleet
from overfly.planning.warm_up import warm_up as warm_up_planner

_WARM_UPS = (warm_up_planner, imager.warm_up, routes.warm_up, energy.warm_up, slew.warm_up)


def warm_up() -> None:
    """Load the kernels that nodes call, and compile any that is not in the cache."""
    for work in _WARM_UPS:
        work()


def use_all() -> None:
    """Also call the kernels that only the makers of a dense fleet's contact plan need."""
    warm_up()
    ContactPlan(tiny_fleet(), tuning=Tuning(dense_peers=0)).blocks(0, 1)


if __name__ == "__main__":
    if sys.argv[1:] == ["--list"]:
        use_all()
        pool.write_list(pool.used())
    elif sys.argv[1:]:
        sys.exit(__doc__)
    else:
        pool.compile_missing(partial(print, flush=True))
        use_all()
