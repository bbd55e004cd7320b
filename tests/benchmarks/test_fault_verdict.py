"""The verdict on a fault check must not pass a run whose faults missed the load."""

import gzip
import json
from pathlib import Path

import pytest

from benchmarks.fault_verdict import Exchange, judge


def write_run(out: Path, faults_at_s: list[float]) -> None:
    """Write a run in which one job is first submitted at 100 s, and once more at 900 s. Both times it is refused."""
    calls = [Exchange("racer-0", "submit", "job", "oregon", at_s, at_s, code=409) for at_s in (100, 900)]
    (out / "exchanges.jsonl").write_text("".join(json.dumps(vars(call)) + "\n" for call in calls))
    (out / "workload.jsonl.gz").write_bytes(gzip.compress(b'{"at": 100, "job": {"key": "job"}}\n'))
    fault = {"event": "fault", "node": "oregon", "kind": "reboot", "phase": "begin"}
    (out / "events").mkdir()
    lines = (json.dumps(fault | {"t": at_s, "at": at_s}) + "\n" for at_s in faults_at_s)
    (out / "events/_injector.jsonl").write_text("".join(lines))


@pytest.mark.parametrize(
    ("faults_at_s", "exit_code", "said"),
    [
        ([50], 0, "0 problems"),
        ([50, 500], 1, "oregon struck at 500 s, after the last"),
        ([], 1, "no fault struck"),
    ],
)
def test_every_fault_must_strike_while_new_jobs_arrive(
    tmp_path: Path, capsys: pytest.CaptureFixture[str], faults_at_s: list[float], exit_code: int, said: str
) -> None:
    write_run(tmp_path, faults_at_s)
    assert judge(tmp_path) == exit_code
    assert said in capsys.readouterr().out
