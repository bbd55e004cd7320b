"""Each test compiles a few tiny kernels in processes of its own, with a cache of its own."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

CALLEE = """
from overfly.orbits.kernel import checked_kernel
from constants import STEP

@checked_kernel
def add(a, b):
    return a + b * STEP
"""
CALLER = """
from typing import NamedTuple
from overfly.orbits.kernel import kernel
from callee import add

class Pair(NamedTuple):
    left: int
    right: int

@kernel
def total(pair):
    return add(pair.left, 1) + add(pair.left, 2)

@kernel
def first(values):
    return values[0]
"""
CALL = """
from caller import *
print(total(Pair(left=10, right=20)), len(total.stats.cache_misses), len(add.bare.stats.cache_misses))
"""
POOL = """
import os, signal, sys, numpy
from pathlib import Path
from numba.core import event
from caller import *
from overfly.compiling import pool
pool.usable_cores, listing = lambda: 2, Path("list.json")
"""


class Project:
    def __init__(self, folder: Path) -> None:
        self.folder, self.cache = folder, folder / "cache"
        for name, text in {"constants": "STEP = 1", "callee": CALLEE, "caller": CALLER}.items():
            (folder / f"{name}.py").write_text(text)

    def edit(self, name: str, old: str, new: str) -> None:
        path = self.folder / f"{name}.py"
        path.write_text(path.read_text().replace(old, new))

    def start(self, script: str = CALL) -> subprocess.Popen[str]:
        command = [sys.executable, "-B", "-c", script]
        environment = os.environ | {"NUMBA_CACHE_DIR": str(self.cache)}
        return subprocess.Popen(command, cwd=self.folder, env=environment, stdout=subprocess.PIPE, text=True)

    def run(self, script: str = CALL) -> str:
        """By default, return the kernel's result, and how often it and its callee were compiled."""
        return self.start(script).communicate()[0].strip()


@pytest.fixture
def project(tmp_path: Path) -> Project:
    return Project(tmp_path)


def test_only_what_a_change_reaches_is_compiled_again(project: Project) -> None:
    assert project.run() == "23 1 1"
    project.edit("callee", "@checked", "# A comment moves the lines.\n@checked")
    assert project.run() == "23 0 0"
    project.edit("callee", "a + b", "a - b")
    assert project.run() == "17 1 1"
    project.edit("constants", "1", "2")
    assert project.run() == "14 1 1"
    project.edit("caller", "left: int\n    right: int", "right: int\n    left: int")
    assert project.run() == "14 1 0"


def test_python_can_call_a_kernel_that_so_far_only_kernels_have(project: Project) -> None:
    assert project.run(CALL + "print(len(add.signatures), add(1, 2), total(Pair(1, 1)))").endswith("0 3 5")


def test_processes_that_start_at_once_compile_each_kernel_once(project: Project) -> None:
    printed = [process.communicate()[0].strip() for process in [project.start() for _ in range(3)]]
    assert sorted(printed) == ["23 0 0", "23 0 0", "23 1 1"]


def test_a_process_that_is_killed_while_it_saves_holds_up_no_other(project: Project) -> None:
    killed = project.start(
        "import os\nrename = os.replace\n"
        "os.replace = lambda old, new: os.kill(os.getpid(), 9) if new.endswith('.nbc') else rename(old, new)"
        + CALL
    )
    assert killed.communicate()[0] == "" and killed.returncode == -9
    assert [project.run(), project.run()] == ["23 1 1", "23 0 0"]


def test_files_that_a_power_cut_has_shortened_are_made_again(project: Project) -> None:
    project.run()
    for path in (*project.cache.glob("*/total-*/*.nbi"), *project.cache.glob("*/add-*/*.nbc")):
        os.truncate(path, path.stat().st_size // 2)
    assert [project.run(), project.run()] == ["23 1 1", "23 0 0"]


def test_a_damaged_block_of_machine_code_is_never_run(project: Project) -> None:
    project.run()
    [path] = project.cache.glob("*/total-*/*.nbc")
    code = path.read_bytes()
    start = code.index(b"\x7fELF") + 64  # The file still unpickles.
    path.write_bytes(code[:start] + bytes(512) + code[start + 512 :])
    assert [project.run(), project.run()] == ["23 1 0", "23 0 0"]


def test_a_kernel_whose_files_can_be_neither_read_nor_deleted_is_compiled(project: Project) -> None:
    project.run()
    [path] = project.cache.glob("*/total-*/*.nbc")
    path.unlink()
    path.mkdir()
    assert project.run() == "23 1 0"


def test_tidying_deletes_only_what_the_cache_has_written(project: Project) -> None:
    project.run()
    [used] = (root := project.cache / "kernels").glob("total-*")
    others = {root / "spk/planets.bsp", root / "numba/their.nbc", used / "notes.txt"}
    for path in others:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    for folder in root.iterdir():
        os.utime(folder, (0, 0))
    project.run("from overfly.compiling import cache; cache.drop_unused()")
    assert set(root.rglob("*")) == others | {path.parent for path in others}


def test_a_full_disk_stops_no_kernel(project: Project) -> None:
    no_room = "import resource\nresource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))"
    assert project.run("import numba" + "\n" + no_room + CALL) == "23 1 1"


def _write_list(project: Project) -> None:
    kernels = [
        ["caller:total", "caller:Pair"],
        ["caller:first", "float64 1 C"],
        ["caller:gone", "int64"],
        ["caller:first", "caller:Gone"],
    ]
    named = {"caller:Pair": {"left": "int64", "right": "int64"}, "caller:Gone": {}}
    (project.folder / "list.json").write_text(json.dumps({"kernels": kernels, "named tuples": named}))


def test_the_pool_shows_its_progress_and_has_nothing_to_do_a_second_time(project: Project) -> None:
    _write_list(project)
    script = POOL + "pool.compile_missing(print, listing=listing)" + CALL
    assert project.run(script).splitlines()[1:] == ["  1 of 2 compiled", "  2 of 2 compiled", "23 0 0"]
    assert project.run(script) == "23 0 0"


def test_kernels_are_still_compiled_if_the_pool_loses_a_worker(project: Project) -> None:
    _write_list(project)
    killing = """
parent = os.getpid()
class Killer(event.Listener):
    on_start = on_end = lambda *_: os.getpid() == parent or os.kill(os.getpid(), signal.SIGKILL)
event.register("numba:compile", Killer())
pool.compile_missing(print, listing=listing)
"""
    *_, reason, result = project.run(POOL + killing + CALL).splitlines()
    assert "SIGKILL" in reason and result == "23 1 1"


def test_the_list_has_what_nodes_call_and_a_second_process_compiles_none_of_it() -> None:
    script = """
from overfly.compiling import pool
from overfly.runtime.host import kernels
kernels.use_all()
assert set(pool.listed()) == pool.used(), "run: python -m overfly.runtime.host.kernels --list"
assert not [use.name for use in pool.used() if use.kernel.stats.cache_misses]
"""
    subprocess.run([sys.executable, "-m", "overfly.compiling.pool"], check=True)
    subprocess.run([sys.executable, "-c", script], check=True)
