"""Tasks in forked processes: the order of their results, their errors, and the death of a process."""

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


def test_results_come_in_order_and_a_task_s_error_is_raised_as_it_is(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(parallel, "usable_cores", lambda: 2)
    found = side_by_side([lambda number=number: (number, os.getpid()) for number in range(9)])
    assert [number for number, _ in found] == list(range(9))
    assert len({pid for _, pid in found} - {os.getpid()}) == 2
    with pytest.raises(ZeroDivisionError):
        side_by_side([lambda: 1, lambda: 1 / 0, lambda: {}["later"]])
