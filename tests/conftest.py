import subprocess
import sys

import pytest
from hypothesis import settings

# Every run draws the same examples. To draw others, give `--hypothesis-profile default`.
settings.register_profile("seeded", settings.get_profile("ci"), derandomize=True)
settings.load_profile("seeded")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes() -> None:
    """Compile any changed kernels on all cores. The workers would meet them in one order, and wait for each other."""
    subprocess.run([sys.executable, "-m", "overfly.compiling.pool"])


@pytest.fixture
def no_rides(monkeypatch: pytest.MonkeyPatch) -> None:
    """Jobs for the same tiles take an exposure each, as if their tiles were a little apart, and so fill the cameras."""
    for module in ("options", "queue"):
        monkeypatch.setattr(f"overfly.planning.candidates.{module}.find_rides", lambda *_: [])
