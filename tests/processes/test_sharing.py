import subprocess
import sys

import pytest

CHILD = """
import sys
from overfly.processes.sharing import prepare_to_fork
size = int(sys.argv[1])
loaded = [bytes(size) for _ in range(20_000_000 // size)]
del loaded[:: 8192 // size]
prepare_to_fork()
new = [bytes(size) for _ in range(1000)]
print(len({id(thing) // 4096 for thing in new}))
"""


@pytest.mark.parametrize("size_bytes", [100, 600], ids=["Python's heap", "the C library's heap"])
def test_new_objects_do_not_scatter_into_the_holes_of_shared_pages(size_bytes: int) -> None:
    pages = int(subprocess.check_output([sys.executable, "-c", CHILD, str(size_bytes)]))
    assert pages * 4096 < 2 * 1000 * size_bytes


INTEGERS = """
import sys
from overfly.processes.sharing import prepare_to_fork
loaded = list(range(1000, 301_000))
del loaded[::100]
before = sys.getallocatedblocks()
prepare_to_fork()
plugs = sys.getallocatedblocks() - before
new = list(range(1000, 2000))
print(plugs, len({id(thing) // 4096 for thing in new}))
"""


def test_the_holes_among_integers_take_few_plugs() -> None:
    """Every child's resident memory includes the plugs."""
    plugs, pages = map(int, subprocess.check_output([sys.executable, "-c", INTEGERS]).split())
    assert plugs < 50_000 and pages * 4096 < 2 * 1000 * 32
