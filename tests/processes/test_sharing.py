import subprocess
import sys
from pathlib import Path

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


def test_gathered_names_do_not_scatter_among_those_of_a_library(tmp_path: Path) -> None:
    names = [f"name_{number}" for number in range(20_000)]
    (tmp_path / "library.py").write_text("".join(f"{name} = 0\n" for name in names))
    (tmp_path / "node.py").write_text(f"def run(): return {', '.join(names[::100])}")
    child = """
from pathlib import Path
from overfly.processes.sharing import gather_names
gather_names([Path("node.py")])
import library, node
print(len({id(name) // 4096 for name in node.run.__code__.co_names}))
"""
    assert int(subprocess.check_output([sys.executable, "-c", child], cwd=tmp_path)) < 10
