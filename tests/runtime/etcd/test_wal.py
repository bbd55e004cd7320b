"""How new a log is, when leaders overwrote it, a snapshot replaced it or a kill tore it."""

from pathlib import Path

import pytest

from overfly.runtime.etcd.rules import Position
from overfly.runtime.etcd.wal import ENTRY, FIRST_FILE, SNAPSHOT, STATE, encode, fork_log, frame, read_log


def entry(term: int, index: int) -> tuple[int, bytes]:
    return ENTRY, encode(0, term, index, b"some write")


def snapshot(term: int, index: int) -> tuple[int, bytes]:
    return SNAPSHOT, encode(index, term)


THREE = [entry(1, 1), entry(1, 2), entry(1, 3)]


@pytest.mark.parametrize(
    ("records", "position"),
    [
        ([], (0, 0)),
        (THREE, (1, 3)),
        ([*THREE, entry(2, 2)], (2, 2)),
        ([*THREE, snapshot(1, 2)], (1, 3)),
        ([*THREE, snapshot(2, 2)], (2, 2)),
        ([*THREE, snapshot(4, 900), entry(4, 901)], (4, 901)),
        ([entry(1, 7), entry(1, 8), snapshot(1, 7)], (1, 8)),
        ([entry(1, 7), entry(1, 8)], (0, 0)),
    ],
)
def test_position(tmp_path: Path, records: list[tuple[int, bytes]], position: tuple[int, int]) -> None:
    (tmp_path / FIRST_FILE).write_bytes(frame(records) + bytes(64))
    assert read_log(tmp_path).position == Position(*position)


@pytest.mark.parametrize("filler", [b"", b"\0", b"\xff"])
def test_a_torn_last_entry_does_not_count(tmp_path: Path, filler: bytes) -> None:
    whole = frame(THREE)
    for size in range(len(frame(THREE[:2])), whole.rindex(b"write")):
        (tmp_path / FIRST_FILE).write_bytes(whole[:size] + filler * 64)
        assert read_log(tmp_path).position == Position(1, 2)


def test_a_fork_commits_entries_that_the_disk_does_not_yet_call_committed(tmp_path: Path) -> None:
    path = tmp_path / FIRST_FILE
    path.write_bytes(frame([*THREE, (STATE, encode(1, 0, 1))]))
    old = read_log(tmp_path)
    path.write_bytes(fork_log(old, 77, "unix://seat:0"))
    forked = read_log(tmp_path)
    assert forked.position == Position(77, 4)
    assert [forked.entries[index] for index in (1, 2, 3)] == list(old.entries.values())
    assert encode(77, 0, 4) in path.read_bytes()[-32:]  # The closing state: term, vote, commit.
