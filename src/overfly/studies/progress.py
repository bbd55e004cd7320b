"""Shows a study's progress on stderr: as a bar on a terminal or in a notebook, and otherwise as log lines."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.text import Text

from overfly.studies.runner import Progress

_LOG_LINE_S = 60


@contextmanager
def show_progress(*, searching: bool, quiet: bool) -> Iterator[Callable[[Progress], None]]:
    console, began_s = Console(stderr=True, quiet=quiet), time.monotonic()
    logged: object = None
    logged_s = began_s

    def show(progress: Progress) -> None:
        nonlocal logged, logged_s
        now_s = time.monotonic()
        line = _line(progress, now_s - began_s, searching)
        state = progress.new, progress.failed, progress.cores
        if console.is_terminal or console.is_jupyter:
            bar = ProgressBar(progress.series, progress.series_done, width=60)
            live.update(Group(Text(line), bar), refresh=True)
        elif state != logged or now_s > logged_s + _LOG_LINE_S:
            logged, logged_s = state, now_s
            console.out(line, highlight=False)

    with Live(console=console, auto_refresh=False, transient=True) as live:
        yield show


def _line(progress: Progress, elapsed_s: float, searching: bool) -> str:
    parts = [f"{progress.series_done:,}/{progress.series:,} {'searches' if searching else 'runs'} done"]
    counts = {
        "new runs": progress.new * searching,
        "kept from before": progress.kept,
        "failed": progress.failed,
    }
    parts += [f"{count:,} {what}" for what, count in counts.items() if count]
    if progress.cores is not None:
        plural = "s" * (progress.cores > 1)
        parts.append(f"on {progress.cores} core{plural}" if progress.cores else "waiting for a worker")
    left = progress.series - progress.series_done
    if progress.new and progress.cores and left and not searching:
        left_s = progress.run_time_s / progress.new * left / progress.cores
        parts.append(f"about {_clock(left_s)} left" if left > progress.cores else "the last ones are running")
    return f"{_clock(elapsed_s)}  {', '.join(parts)}"


def _clock(seconds: float) -> str:
    return str(timedelta(seconds=round(seconds)))
