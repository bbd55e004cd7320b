"""Runs one function call of a study in a fresh child process, on behalf of a Dask worker.

There are three reasons not to run a simulation in the worker's own process. It holds the GIL for long stretches, which
would stop the worker's heartbeats. It may fork, which is unsafe in a multithreaded process. And it may crash or run out
of memory, which should not take the worker down with it.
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

from overfly.processes.forks import how_it_ended
from overfly.processes.spawn import spawn
from overfly.studies.version import code_version

_POLL_S = 0.5
LONGEST_H = 48
"""A call is ended after so many hours. Polls are counted, so that a machine's sleep is not held against it."""


class Call(NamedTuple):
    packages: tuple[str, ...]
    """The packages other than Overfly whose source code must be the same on the worker as on the caller."""
    code: dict[str, str]
    """The result of `code_version` on the caller's machine, which the child process compares with its own."""
    work: bytes
    """The pickled function and argument. Only the child process unpickles them, so the worker need not import them."""


class Failure(NamedTuple):
    """Stands in for the result of a call that raised an exception or whose process died."""

    reason: str
    is_retryable: bool = False
    """Whether a retry could succeed: the process or worker died, or the call raised `MemoryError` or `OSError`."""


class OtherCode(NamedTuple):
    """Stands in for the result of a call that was skipped because the worker's code differs from the caller's."""

    difference: str


def call_in_child(call: Call, scratch: str, abandoned: Callable[[], bool]) -> bytes:
    """Run `call` in a child process, and return its pickled result, or a pickled `Failure` or `OtherCode`.

    The child's temporary files go under the folder `scratch`. The child is killed as soon as `abandoned()` is true.
    """
    with TemporaryDirectory(dir=scratch, ignore_cleanup_errors=True) as name:
        folder = Path(name)
        (folder / "call").write_bytes(pickle.dumps(call))
        environment = os.environ | {"TMPDIR": name}
        environment.pop("MALLOC_TRIM_THRESHOLD_", None)  # Dask tunes this for its own workers.
        # The child has its own session so that Ctrl-C does not kill it, which would be reported as a crash.
        child = spawn(_main, name, environment=environment, own_session=True)
        left_s = LONGEST_H * 3600.0
        try:
            while child.poll() is None and not abandoned():
                if (left_s := left_s - _POLL_S) < 0:
                    return pickle.dumps(
                        Failure(f"it had not ended after {LONGEST_H} hours; make the run smaller")
                    )
                with suppress(subprocess.TimeoutExpired):
                    child.wait(_POLL_S)
        finally:
            child.kill()
            child.wait()
        if child.returncode:
            how = how_it_ended(child.returncode)
            return pickle.dumps(Failure(f"its process {how}; if memory ran out, use fewer cores", True))
        return (folder / "answer").read_bytes()


def _main(folder: str) -> None:
    sys.path.insert(
        0, ""
    )  # The swarm's function is imported from the checkout that the worker was started in.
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
        return Failure(
            traceback.format_exc(-3).rstrip(), is_retryable=isinstance(error, MemoryError | OSError)
        )
