"""What the monitor of a plug-in counts as its time."""

import os
from unittest.mock import Mock

import psutil

from overfly.processes.limited import _Monitor


def test_a_worker_whose_thread_ends_during_a_sample_is_not_asleep() -> None:
    ended = Mock(id=2**22 + 1)  # No thread can have this id.
    worker = Mock(pid=os.getpid(), cpu_times=lambda: (8, 0, 0, 0), threads=lambda: [ended])
    worker.memory_info.return_value.rss = 0
    monitor = _Monitor(Mock(time_limit_s=10, memory_limit_mb=1), psutil.Process(), Mock())
    monitor._monitor = Mock(children=lambda recursive: [worker])
    for _ in range(5):
        monitor._measure(os.getpgrp(), tick_s=1)
    assert monitor._asleep_s == 0
