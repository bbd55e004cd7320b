"""What a copy on disk yields when leaders overwrote its log, a kill tore it, or any one bit of it is wrong."""

import errno
import os
import shutil
from pathlib import Path

import google_crc32c
import pytest

from overfly.runtime.etcd.checksums import Damaged, checksum_of
from overfly.runtime.etcd.copies import Copies, Copy
from overfly.runtime.etcd.rules import Position
from overfly.runtime.etcd.state import Snapshot, State, encode_commit
from overfly.runtime.etcd.wal import ENTRY, FILE_BYTES, FIRST_FILE, Bookmark, read_entries

Record = tuple[int, bytes]


def varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def message(*values: int | bytes) -> bytes:
    """In protobuf, with these as fields 1, 2, ..."""
    return b"".join(
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in enumerate(values, start=1)
    )


def entry(term: int, index: int, commit: bytes | None = None) -> Record:
    commit = commit or encode_commit({}, {f"{term}.{index}": b"some write"}, ())
    return ENTRY, message(0, term, index, message(0, 0, 0, message(b"log", commit)))


def new_leader(term: int, index: int) -> Record:
    return ENTRY, message(0, term, index)


def vote(term: int, committed: int) -> Record:
    return 3, message(term, 0x1234_5678_9ABC, committed)


def snapshot(term: int, index: int) -> Record:
    return 5, message(index, term)


def framed(records: list[Record]) -> bytes:
    crc, frames = 0, b""
    for kind, data in records:
        crc = google_crc32c.extend(crc, data)
        record = message(kind, crc, data)
        padding = -len(record) % 8
        length = len(record) | ((0x80 | padding) << 56 if padding else 0)
        frames += length.to_bytes(8, "little") + record + bytes(padding)
    return frames


def write_log(copy: Copy, log: bytes, size: int = FILE_BYTES) -> None:
    path = copy.folder / "member/wal" / FIRST_FILE
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(log)
    os.truncate(path, size)


def read(copy: Copy) -> tuple[tuple[int, int], str, bool]:
    position, snapshot, damage = copy.read()
    return position[1:], " ".join(entry.key for entry in snapshot.entries), damage is not None


@pytest.fixture
def alarms() -> list[Damaged]:
    return []


@pytest.fixture
def copies(tmp_path: Path, alarms: list[Damaged]) -> Copies:
    return Copies(tmp_path, alarms.append)


@pytest.fixture
def copy(copies: Copies) -> Copy:
    copies.create("first", Snapshot())
    return copies["first"]


THREE = [entry(1, 1), entry(1, 2), entry(1, 3)]


@pytest.mark.parametrize(
    ("records", "found"),
    [
        ([], ((0, 0), "", False)),
        ([*THREE, vote(1, committed=1)], ((1, 3), "1.1 1.2 1.3", False)),
        ([*THREE, entry(2, 2)], ((2, 2), "1.1 2.2", False)),
        ([*THREE, new_leader(2, 3)], ((2, 3), "1.1 1.2", False)),
        ([*THREE, entry(1, 5)], ((1, 3), "1.1 1.2 1.3", True)),
        ([*THREE, snapshot(1, 2)], ((1, 3), "1.1 1.2 1.3", False)),
        ([*THREE, snapshot(4, 900), entry(4, 901)], ((1, 3), "1.1 1.2 1.3", True)),
        ([entry(1, 7), entry(1, 8)], ((0, 0), "", True)),
    ],
)
def test_the_whole_log_is_applied(copy: Copy, records: list[Record], found: object) -> None:
    write_log(copy, framed(records))
    assert read(copy) == found


def test_a_torn_last_entry_does_not_count_and_is_no_damage(copy: Copy) -> None:
    whole = framed(THREE)
    for size in range(len(framed(THREE[:2])), whole.rindex(b"write")):
        write_log(copy, whole[:size])
        assert read(copy) == ((1, 2), "1.1 1.2", False)


def test_a_last_entry_that_is_cut_off_or_overwritten_does_not_count(copy: Copy) -> None:
    whole = framed(THREE)
    for size in range(len(framed(THREE[:2])), whole.rindex(b"write")):
        write_log(copy, whole, size=size)
        assert read(copy) == ((1, 2), "1.1 1.2", True)
        write_log(copy, whole[:size] + b"\xff" * 64)
        assert read(copy)[:2] == ((1, 2), "1.1 1.2")


def test_any_wrong_bit_leaves_a_log_that_the_site_once_had(copy: Copy) -> None:
    records = [*THREE[:2], vote(2, committed=1), new_leader(2, 2), entry(2, 3), vote(2, committed=3)]
    whole, once = framed(records), []
    for count in range(len(records) + 1):
        write_log(copy, framed(records[:count]))
        once.append(read(copy)[:2])
    for bit in range(8 * len(whole)):
        spoiled = bytearray(whole)
        spoiled[bit // 8] ^= 1 << bit % 8
        write_log(copy, spoiled, size=len(whole) + 64)
        assert read(copy)[:2] in once


@pytest.mark.parametrize("last", [vote(1, committed=3), entry(1, 4)], ids=["vote", "entry"])
def test_no_wrong_bit_drops_a_commit_without_an_alarm(copy: Copy, last: Record) -> None:
    whole = framed([*THREE, last])
    write_log(copy, whole)
    all_commits = read(copy)
    lengths = [len(framed([*THREE, last][:count])) for count in range(4)]
    # A longer record reaches into the zeros that follow the log.
    for bit in (8 * start + bit for start in lengths for bit in (*range(12), 20, 30)):
        spoiled = bytearray(whole)
        spoiled[bit // 8] ^= 1 << bit % 8
        write_log(copy, spoiled)
        assert (found := read(copy)) == all_commits or found[2], f"bit {bit}"
    write_log(copy, whole[: len(whole.rstrip(b"\0")) - 1])
    assert read(copy)[2], "a wrong bit may turn the last byte into a zero"


@pytest.mark.parametrize("left", [2, 0, None], ids=["its end is blank", "it is blank", "its folder is gone"])
def test_a_log_that_lacks_an_applied_commit_is_damaged(copy: Copy, left: int | None) -> None:
    write_log(copy, framed(THREE))
    copy.note_applied(copy.read()[1].progress.applied)
    assert not read(copy)[2]
    if left is None:
        shutil.rmtree(copy.folder / "member")
    else:
        write_log(copy, framed(THREE[:left]))
    assert read(copy)[2]


def test_a_checkpoint_takes_the_place_of_the_log_before_it(copy: Copy) -> None:
    commit, state = encode_commit({}, {"early": b""}, ()), State(Snapshot())
    state.apply(commit)
    log = framed([entry(1, 1, commit), entry(1, 2)])
    write_log(copy, log)
    copy.write_checkpoint(state.snapshot(), copy.find(checksum_of(commit), Bookmark()))
    write_log(copy, log.replace(b"early", b"eagle"))
    assert read(copy) == ((1, 2), "early 1.2", False)
    with pytest.raises(Damaged):
        copy.find(checksum_of(commit), Bookmark())


def test_an_older_good_copy_is_kept_and_a_newer_damaged_one_set_aside(
    tmp_path: Path, copies: Copies, copy: Copy, alarms: list[Damaged]
) -> None:
    write_log(copy, framed(THREE[:1]))
    for label, spoil in (("second", Path.unlink), ("third", lambda path: os.truncate(path, 40))):
        copies.create(label, Snapshot())
        write_log(copies[label], framed(THREE))
        spoil(copies[label].folder / "checkpoint")
    copies.create("joiner", None)
    assert copies.keep_newest()[0] == Position(0, 1, 1)
    assert len(alarms) == 2
    assert sorted(path.name for path in tmp_path.iterdir()) == ["damaged", "member-first"]
    restarted = Copies(tmp_path, alarms.append)
    restarted.keep_newest()
    assert not restarted.is_whole, "the copies that were set aside may have had later commits"


@pytest.mark.parametrize("what", ["pathlib.Path.read_bytes", "overfly.runtime.etcd.copies.read_entries"])
def test_a_newer_copy_that_cannot_be_read_for_a_while_is_not_given_up(
    copies: Copies, copy: Copy, monkeypatch: pytest.MonkeyPatch, what: str
) -> None:
    write_log(copy, framed(THREE[:1]))
    copies.create("second", Snapshot())
    write_log(copies["second"], framed(THREE))
    plain = Path.read_bytes if "Path" in what else read_entries

    def read_or_fail(path: Path, *more: object) -> object:
        if path.is_relative_to(copies["second"].folder):
            raise OSError(errno.EIO, "Input/output error")
        return plain(path, *more)

    with monkeypatch.context() as patch:
        patch.setattr(what, read_or_fail)
        assert (copies.keep_newest()[0], copies.is_whole) == (Position(0, 1, 1), False)
        assert copies.labels() == ["first", "second"] and not copies.have_mended()
    assert copies.have_mended()
    assert (copies.keep_newest()[0], copies.is_whole) == (Position(0, 1, 3), True)


def test_rescued_records_count_only_while_the_log_does_not_get_as_far(copy: Copy) -> None:
    write_log(copy, framed(THREE[:2]))
    copy.rescue(copy.read()[1], Bookmark(1, 1))
    write_log(copy, b"")
    assert read(copy) == ((1, 1), "1.1 1.2", True)
    write_log(copy, framed(THREE))
    assert read(copy) == ((1, 3), "1.1 1.2 1.3", False)


def test_a_damaged_generation_is_not_believed(tmp_path: Path, copies: Copies, alarms: list[Damaged]) -> None:
    copies.note_generation(7)
    assert (copies.noted_generation(), alarms) == (7, [])
    (tmp_path / "generation").write_bytes((tmp_path / "generation").read_bytes()[:-1] + b"6")
    assert [copies.noted_generation(), copies.noted_generation(), len(alarms)] == [0, 0, 1]


def test_a_shortage_of_files_is_not_damage(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def no_files(*_: object) -> None:
        raise OSError(errno.EMFILE, "Too many open files")

    alarms: list[Damaged] = []
    copies = Copies(tmp_path, alarms.append)
    copies.create("a", Snapshot())
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", no_files)
        patch.setattr("overfly.runtime.etcd.copies.read_entries", no_files)
        for read in (copies.keep_newest, copies.noted_generation, lambda: copies["a"].find(b"", Bookmark())):
            with pytest.raises(OSError, match="Too many"):
                read()
    assert alarms == []
