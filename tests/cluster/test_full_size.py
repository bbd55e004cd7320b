"""The full-size benchmark with a smaller capture, which is still far too large to be held at once."""

from pathlib import Path

from benchmarks.full_size import CAMERA, SATELLITES_DEG, events, play
from overfly.audit.check import check
from overfly.audit.verdict import render

SIZE_MB = 240


def test_a_large_capture_resumes_after_a_cut_and_a_kill_in_little_memory(tmp_path: Path) -> None:
    result = play(tmp_path, SIZE_MB, speed=10)
    verdict = check(result.record)
    assert verdict.ok, render(verdict)
    log = events(result.record)
    kinds = [event["event"] for event in log]
    assert kinds.count("captured") == 1 and "delivered" in kinds
    faults_s = {(e["kind"], e["phase"]): e["t"] for e in log if e["event"] == "fault"}
    crossed = [e for e in log if e["event"] == "stored" and e["from"] in SATELLITES_DEG]

    # Part of the capture, and only part, had come down before the cut.
    landed_s = {e["offset_mb"]: e["t"] for e in reversed(crossed) if e["node"] not in SATELLITES_DEG}
    assert min(landed_s.values()) < faults_s["blackout", "begin"] < max(landed_s.values())
    # Part of it had left the camera before the kill, and the rest left only after the restart, from the camera's disk.
    left_s = {e["offset_mb"]: e["t"] for e in reversed(crossed) if e["from"] == CAMERA}
    assert (
        min(left_s.values()) < faults_s["reboot", "begin"] < faults_s["reboot", "end"] < max(left_s.values())
    )
    assert max(result.peak_mb.values()) < SIZE_MB
