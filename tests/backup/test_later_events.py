from pathlib import Path

import pytest

from overfly.backup.later_events import read_logs
from overfly.runs.events import EventLog
from tests.simulation.stage import Stage, chain
from tests.simulation.test_removals import remove


@pytest.mark.parametrize(
    ("how", "event", "field"),
    [("deleted", "product_deleted", b'"job":"'), ("expired", "expired", b'"products_s":')],
)
def test_a_damaged_line_of_a_log_removes_no_product(
    tmp_path: Path, how: str, event: str, field: bytes
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    remove(stage, how)
    logged = stage.all(event)[-1]
    log = EventLog(path := tmp_path / "site.jsonl")
    log.write(logged["t"], logged["node"], event, logged)
    log.close()
    found = read_logs([path])
    assert len(found.deleted) + len(found.horizons) == 1
    line = bytearray(path.read_bytes())
    line[line.index(field) + len(field) + (how == "expired")] ^= 1
    path.write_bytes(line)
    found = read_logs([path])
    assert (found.deleted, found.horizons) == ([], [])


@pytest.mark.parametrize("event", ["admitted", "booked", "delivered"])
def test_a_damaged_era_makes_no_later_job(tmp_path: Path, event: str) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    logged = stage.all(event)[0]
    log = EventLog(path := tmp_path / "site.jsonl")
    log.write(logged["t"], logged["node"], event, logged)
    log.close()
    assert [mention.record.job_id for mention in read_logs([path]).mentions] == [("a", 0)]
    path.write_bytes(path.read_bytes().replace(b'"era":0', b'"era":1'))
    assert read_logs([path]).mentions == []
