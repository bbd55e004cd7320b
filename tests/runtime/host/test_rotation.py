import errno
import json
import random
from pathlib import Path

import pytest

from overfly.runs.events import ROLL_BYTES
from overfly.runtime.host.rotation import files_of, rotate
from overfly.runtime.layout import Folders
from overfly.workloads.lines import read_plain


def write_events(record: Path, count: int) -> None:
    log = Folders(record / "disks", record / "events", record / "logs", record).open_events("a-000")
    chance = random.Random(0)
    for number in range(count):
        log.write(number, "a-000", "noise", {"bytes": chance.randbytes(50_000).hex()})
        if number % 30 == 0:
            rotate(record, keep_mb=1000)
    log.close()


def times(record: Path) -> list[int]:
    lines = b"".join(read_plain(path) for _, path in files_of(record, "events")).splitlines()
    return [json.loads(line)["t"] for line in lines]


def test_no_event_is_lost_to_the_archive_until_it_is_full_and_then_the_oldest_go(tmp_path: Path) -> None:
    write_events(tmp_path, 120)
    assert times(tmp_path) == list(range(120))
    assert (tmp_path / "events/a-000.jsonl").stat().st_size <= ROLL_BYTES

    rotate(tmp_path, keep_mb=3)
    kept = times(tmp_path)
    assert 0 < kept[0] < 100 and kept == list(range(kept[0], 120))
    assert sum(path.stat().st_size for path in tmp_path.glob("archive/*/*")) <= 3e6


def test_a_log_that_cannot_be_read_keeps_no_other_file_from_the_archive(tmp_path: Path) -> None:
    for kind in ("logs", "meters"):
        (tmp_path / kind).mkdir()
        (tmp_path / kind / "a-000").write_bytes(b"x" * (ROLL_BYTES + 1))
    plain = Path.open

    def open_or_fail(path: Path, mode: str) -> object:
        if path == tmp_path / "logs/a-000":
            raise OSError(errno.EIO, "Input/output error")
        return plain(path, mode)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(OSError, match="logs/a-000"):
        patch.setattr(Path, "open", open_or_fail)
        rotate(tmp_path, keep_mb=1)
    assert [(tmp_path / kind / "a-000").stat().st_size for kind in ("logs", "meters")] == [ROLL_BYTES + 1, 0]


def test_a_log_is_emptied_under_its_writer(tmp_path: Path) -> None:
    (tmp_path / "logs").mkdir()
    with (tmp_path / "logs/a-000.log").open("ab", buffering=0) as log:
        log.write(b"x" * ROLL_BYTES + b"\n")
        rotate(tmp_path, keep_mb=1)
        log.write(b"after\n")
    assert [read_plain(path)[-7:] for _, path in files_of(tmp_path, "logs")] == [b"xxxxxx\n", b"after\n"]


@pytest.mark.parametrize("name", ["a-000.jsonl@17-copy.gz", "a-000.jsonl@17.copy2", "mail@example.gz"])
def test_a_file_of_the_operator_s_in_the_archive_is_left_alone(tmp_path: Path, name: str) -> None:
    write_events(tmp_path, 30)
    (mine := tmp_path / "archive" / "events" / name).write_text("mine")
    assert times(tmp_path) == list(range(30))
    rotate(tmp_path, keep_mb=0)
    assert list(mine.parent.iterdir()) == [mine]
