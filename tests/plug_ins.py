"""Plug-ins that go wrong in every way, and a fleet and jobs that use them."""

import os
from collections.abc import Iterable
from pathlib import Path

from overfly.workloads.workload import Submission

SOURCE = """
import ctypes, os, signal, subprocess, sys, threading, time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from overfly.imaging.grid import Bounds
from overfly.imaging.operations import mosaic

HERE = Path(__file__).parent

def works(inputs, context): return mosaic(inputs, context)
def sleeps(inputs, context): time.sleep(1e6)
def segfaults(inputs, context): ctypes.string_at(0)
def exits(inputs, context): os._exit(0)
def quits(inputs, context): sys.exit(3)
def stops(inputs, context): os.kill(os.getpid(), signal.SIGSTOP)
def kills_itself(inputs, context): os.kill(os.getpid(), signal.SIGKILL)
def kills_its_group(inputs, context): subprocess.run("trap 'kill 0' EXIT", shell=True); time.sleep(1e6)
def stops_its_group(inputs, context): os.killpg(0, signal.SIGSTOP)
def kills_its_group_outright(inputs, context): _start_program(); os.killpg(0, signal.SIGKILL)
def returns_junk(inputs, context): return replace(inputs[0], grid=replace(inputs[0].grid, lon=float("nan")))
def returns_a_point(inputs, context): return replace(inputs[0], area=Bounds(4, 45, 4, 45))
def returns_no_grid(inputs, context): return replace(inputs[0], grid=None)
def peaks(inputs, context): np.ones(150_000_000, np.uint8); return mosaic(inputs, context)
def forks(inputs, context): os.fork(); return mosaic(inputs, context)

def returns_too_much(inputs, context):
    return mosaic(inputs, replace(context, pixels=4_000_000))

def grows(inputs, context):
    [given] = inputs
    grid = given.grid.resized(int(3.8 * given.grid.width * given.grid.height))
    noise = np.random.default_rng(0).integers(1, 256, (grid.height, grid.width, 4), np.uint8)
    return replace(given, pixels=noise, grid=grid)

def spins(inputs, context):
    while True: pass

def eats_memory(inputs, context):
    eaten = [np.ones(10_000_000, np.uint8) for _ in range(60)]
    time.sleep(1e6)

def _start_program(**how):
    (HERE / "program").write_text(str(subprocess.Popen(["sleep", "1000"], **how).pid))

def leaves_a_program(inputs, context):
    _start_program()
    threading.Thread(target=time.sleep, args=(1e6,)).start()
    return mosaic(inputs, context)

def escapes(inputs, context):
    _start_program(start_new_session=True)
    time.sleep(1e6)

def swarms(inputs, context):
    for _ in range(40): _start_program()
    time.sleep(1e6)

def killed_once(inputs, context):
    if not (HERE / "killed").exists():
        (HERE / "killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return mosaic(inputs, context)

def loses_its_monitor(inputs, context):
    with (HERE / "tries").open("a") as tries: tries.write("x")
    if len((HERE / "tries").read_text()) <= int((HERE / "kills").read_text()):
        os.kill(os.getppid(), signal.SIGKILL)
        time.sleep(1e6)
    return mosaic(inputs, context)

def waits(inputs, context):
    (HERE / f"waiting-{os.getpid()}").touch()
    while not (HERE / "go").exists(): time.sleep(0.01)
    return mosaic(inputs, context)

def waits_with_a_program(inputs, context):
    _start_program()
    return waits(inputs, context)
"""
AT_IMPORT = {"import_hangs": "import time; time.sleep(1e6)", "import_crashes": "import os; os.abort()"}


def install(folder: Path, ops: Iterable[str]) -> str:
    """Install them in the folder as pip would, and give a PYTHONPATH that finds them."""
    info = folder / "troubled-1.dist-info"
    info.mkdir()
    (info / "METADATA").write_text("Name: troubled\nVersion: 1\n")
    points = (f"{op} = {op if op in AT_IMPORT else 'troubled'}:{op}\n" for op in ops)
    (info / "entry_points.txt").write_text("[overfly.operations]\n" + "".join(points))
    for module, source in {"troubled": SOURCE, **AT_IMPORT}.items():
        (folder / f"{module}.py").write_text(source)
    return os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))


FAILURES = {
    "sleeps": "did not finish within 2 s",
    "spins": "did not finish within 2 s",
    "segfaults": "crashed (Segmentation fault)",
    "kills_its_group": "crashed (Terminated)",
    "exits": "exited with status 0",
    "eats_memory": "used more than 200 MB",
    "forks": "forked its process",
    "returns_junk": "must return a grid that covers some ground",
}
"""Those that a whole fleet is tried with, and the reason that each should be given."""


def with_ops(fleet_text: str, ops: Iterable[str]) -> str:
    limits = {
        "sleeps": ", time_limit_s = 2",
        "spins": ", time_limit_s = 2",
        "eats_memory": ", memory_limit_mb = 200",
    }
    lines = (f"{op} = {{ mb_per_s = 40, output_ratio = 0.5{limits.get(op, '')} }}\n" for op in ops)
    return fleet_text.replace("[op]\n", "[op]\n" + "".join(lines))


def jobs_with(ops: Iterable[str]) -> list[Submission]:
    """A job for each operation, all of one place, so that they share satellites. Its key is `number-op`."""
    return [
        Submission(
            10 + number,
            {
                "key": f"{number}-{op}",
                "deadline_s": 6 * 3600,
                "steps": [
                    {"id": "cap", "op": "capture", "lat": 40, "lon": 0, "size_mb": 600},
                    {"id": "own", "op": op, "inputs": ["cap"]},
                    {"id": "ortho", "op": "orthorectify", "inputs": ["own"]},
                    {"id": "out", "op": "downlink", "inputs": ["ortho"]},
                ],
            },
        )
        for number, op in enumerate(ops)
    ]
