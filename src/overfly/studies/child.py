"""Makes one call in a fresh process, on behalf of a Dask worker's thread.

A run holds the GIL for long stretches, which would stop a worker's heartbeats. It may fork, which is unsafe among a
worker's threads. And it may crash or use up the memory, which should cost that run and not the worker.
"""

import os
import pickle
import subprocess
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from overfly.processes.forks import die_with
from overfly.studies.version import code_version

_POLL_S = 0.5


class Call(NamedTuple):
    packages: tuple[str, ...]
    """Those besides Overfly whose source the call depends on."""
    code: dict[str, str]
    """The caller's `code_version`."""
    work: bytes
    """The function and its argument, pickled, so that the worker itself imports neither."""


class Failure(NamedTuple):
    """The call gave no result."""

    reason: str
    may_pass: bool = False
    """Whether another try could succeed: its process was killed, or its machine ran out of something."""


class OtherCode(NamedTuple):
    """The call was not made, because this machine's code is not the caller's."""

    difference: str


def call_in_child(call: Call, scratch: str, abandoned: Callable[[], bool]) -> bytes:
    """Return the call's result, a `Failure` or `OtherCode`, pickled. The process is killed once `abandoned` says so."""
    with TemporaryDirectory(dir=scratch, ignore_cleanup_errors=True) as name:
        folder = Path(name)
        (folder / "call").write_bytes(pickle.dumps(call))
        environment = os.environ | {"TMPDIR": name, "OPENBLAS_NUM_THREADS": "1"}
        environment.pop("MALLOC_TRIM_THRESHOLD_", None)  # Dask tunes this for its own workers.
        command = [sys.executable, "-c", f"from {__name__} import main; main({name!r}, {os.getpid()})"]
        # In a session of its own, Ctrl-C does not reach it, and so cannot be mistaken for a crash.
        child = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            while child.poll() is None and not abandoned():
                with suppress(subprocess.TimeoutExpired):
                    child.wait(_POLL_S)
        finally:
            child.kill()
            child.wait()
        if child.returncode:
            how = (
                f"by signal {-child.returncode}" if child.returncode < 0 else f"with code {child.returncode}"
            )
            return pickle.dumps(Failure(f"its process ended {how}; if memory ran out, use fewer cores", True))
        return (folder / "answer").read_bytes()


def main(folder: str, parent: int) -> None:
    if sys.platform == "linux":
        die_with(parent)
    answer = _answer(pickle.loads((Path(folder) / "call").read_bytes()))
    (Path(folder) / "answer").write_bytes(pickle.dumps(answer))


def _answer(call: Call) -> Any:
    try:
        code = code_version(*call.packages)
    except ImportError as error:
        return OtherCode(f"it cannot import {error.name}")
    if differing := [name for name in code | call.code if code.get(name) != call.code.get(name)]:
        return OtherCode(f"it differs in {' and '.join(differing)}")
    try:
        function, argument = pickle.loads(call.work)
        return function(argument)
    except Exception as error:
        return Failure(traceback.format_exc(-3).rstrip(), may_pass=isinstance(error, MemoryError | OSError))
