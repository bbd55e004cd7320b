"""Runs a function in a fresh Python process that ends with its parent.

This is for a parent that has threads, and so cannot fork safely.
"""

import importlib
import os
import subprocess
import sys
from collections.abc import Callable, Mapping

from overfly.processes.forks import die_with


def spawn(
    main: Callable[..., None],
    *arguments: str,
    stdin: int = subprocess.DEVNULL,
    environment: Mapping[str, str] = os.environ,
    own_session: bool = False,
) -> "subprocess.Popen[bytes]":
    """Start a process that calls `main(*arguments)`, which must be a function at the top level of its module.

    The process does not import from the working folder, and its numerical libraries use one thread.
    """
    command = [
        sys.executable,
        "-P",
        "-m",
        __name__,
        str(os.getpid()),
        main.__module__,
        main.__name__,
        *arguments,
    ]
    one_thread = {**environment, "OPENBLAS_NUM_THREADS": "1"}
    return subprocess.Popen(command, stdin=stdin, env=one_thread, start_new_session=own_session)


if __name__ == "__main__":
    parent, module, function, *given = sys.argv[1:]
    if sys.platform == "linux":
        die_with(int(parent))
    getattr(importlib.import_module(module), function)(*given)
