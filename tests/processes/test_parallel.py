"""A task whose process is killed ends the whole call with an error."""

import os
import signal

import pytest

from overfly.model.errors import OverflyError
from overfly.processes import parallel
from overfly.processes.parallel import side_by_side


def test_a_killed_worker_is_noticed_even_if_it_has_workers_of_its_own(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def kill_parent() -> None:
        os.kill(os.getppid(), signal.SIGKILL)

    monkeypatch.setattr(parallel, "usable_cores", lambda: 2)
    with pytest.raises(OverflyError, match="a worker process was killed"):
        side_by_side([lambda: None, lambda: side_by_side([lambda: None, kill_parent])])
