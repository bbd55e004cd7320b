"""What the tests of the pool have a worker do."""

import os
import signal
import time
from pathlib import Path


def wait_at_gate(argument: tuple[Path, int]) -> int:
    """Leave a mark named NUMBER.PROCESS.WORKER, and return the number's square once its gate is open."""
    folder, number = argument
    (folder / f"{number}.{os.getpid()}.{os.getppid()}.began").touch()
    while not (folder / f"{number}.open").exists():
        time.sleep(0.05)
    return number**2


def misbehave(argument: tuple[Path, str]) -> str:
    folder, how = argument
    earlier = len(list(folder.glob(f"{how}.*")))
    (folder / f"{how}.{earlier}").touch()
    if how == "raises":
        raise ValueError("a bug")
    if how == "always dies" or (how == "dies once" and not earlier):
        os.kill(os.getpid(), signal.SIGKILL)
    return "done"
