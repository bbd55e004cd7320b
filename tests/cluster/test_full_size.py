"""The full-size benchmark with a smaller capture, which is still far too large to be held at once."""

from pathlib import Path

from benchmarks.full_size import FAULTS, crossings, events, play
from overfly.audit.check import check
from overfly.audit.verdict import render

SIZE_MB = 240


def test_a_large_capture_resumes_after_a_cut_and_a_kill_in_little_memory(tmp_path: Path) -> None:
    result = play(tmp_path, SIZE_MB, speed=10)
    verdict = check(result.record)
    assert verdict.ok, render(verdict)
    assert [event["event"] for event in events(result.record)].count("captured") == 1
    starts_s = [run[0]["t"] for run in crossings(result.record)]
    assert min(starts_s) < FAULTS[0].at and max(starts_s) > FAULTS[-1].at
    assert max(result.peak_mb.values()) < SIZE_MB
