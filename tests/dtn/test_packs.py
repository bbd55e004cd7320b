"""The pieces of an output share rows, and each still has a fate of its own."""

import os
import random
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from overfly.backup.unclaimed import copies_in, parts_among
from overfly.dtn.packs import PACK_BYTES, PACK_PIECES, pieces_in, size_mb_of
from overfly.dtn.store import Store
from overfly.model.ports import CORRUPT, PIECES
from overfly.runtime.node.database import DATABASE, WAL
from overfly.runtime.node.disk import SqliteDisk, corrupt
from overfly.simulation.disk import MemoryDisk
from tests.dtn.samples import A, C
from tests.dtn.test_custody import OUTPUT, SOURCE_ROUTE, Node
from tests.pieces import cut

DATA = random.Random(1).randbytes(4000)
COUNT = PACK_PIECES + 8
PARTS = cut(OUTPUT, DATA, COUNT, 100, {"ortho": 1}, expires_s=9000, is_product=True)


def maker(disk: MemoryDisk | SqliteDisk | None = None) -> Node:
    node = Node(disk)
    node.store.add(PARTS)
    node.did()
    return node


def contents(store: Store) -> dict[int, bytes | None]:
    return {held.piece.index: store.read(held) for held in store.everything()}


def test_an_output_is_written_read_scrubbed_and_released_a_pack_at_a_time() -> None:
    node, calls = Node(), Counter[str]()
    for name in ("put", "get", "relabel", "delete", "sync"):
        method = getattr(node.disk, name)
        setattr(
            node.disk, name, lambda *args, name=name, method=method: calls.update([name]) or method(*args)
        )
    node.store.add(PARTS)
    assert node.store.read_whole(OUTPUT) == DATA
    node.store.scrub()
    node.store.release_job(OUTPUT.job_id)
    assert calls == {"put": 2, "sync": 1, "get": 4, "delete": 2}
    assert node.did() == ["stored", "released"] and not node.disk.holds_pieces()


def test_large_pieces_and_those_of_a_station_have_a_row_each() -> None:
    satellite, station = Node(), Node()
    satellite.store.add(cut(OUTPUT, bytes(2 * PACK_BYTES), 3, 100, {}, expires_s=9000))
    Store(station, lambda _: None, on_ground=True).add(PARTS)
    assert [len(list(node.disk.labels(PIECES))) for node in (satellite, station)] == [3, COUNT]


def test_writing_what_is_known_of_one_piece_writes_nothing_new_of_the_others() -> None:
    node = maker()
    first, second, *_ = node.store.everything()
    first.seen(C, 20)
    second.source_routes.append(SOURCE_ROUTE)
    node.store.relabel(first)
    node.disk.sync()
    first, second, *_ = Node(node.disk.after_crash()).store.everything()
    assert (first.other_holder, second.source_routes) == (C, [])


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_real", [False, True])
def test_a_corruption_strikes_one_piece_that_is_still_held(tmp_path: Path, is_real: bool, seed: int) -> None:
    with closing(SqliteDisk(tmp_path)) as real:
        node, chance = maker(real if is_real else None), random.Random(seed)
        node.store.release(held for held in node.store.everything() if held.piece.index % 8)
        node.disk.sync()
        whole = contents(node.store)
        assert corrupt(tmp_path, [PIECES], chance) if is_real else node.disk.corrupt(chance)
        node.store.scrub()
        assert len(left := contents(node.store)) == len(whole) - 1 and left.items() < whole.items()


def test_a_pack_that_a_salvage_brings_back_adds_only_the_pieces_that_were_gone() -> None:
    node = maker()
    (key, label), _ = node.disk.labels(PIECES)
    node.disk.put(PIECES, "99", label, node.disk.get(PIECES, key))
    node.store.release(node.store.everything()[:3])
    store = Node(node.disk).store
    assert contents(store) == {piece.index: data for piece, data in PARTS}
    assert sum(size_mb_of(label) for _, label in node.disk.labels(PIECES)) == store.used_mb == 100


def test_a_product_can_be_reclaimed_from_packs(tmp_path: Path) -> None:
    with closing(SqliteDisk(tmp_path)) as disk:
        maker(disk)
        assert b"".join(parts_among(list(copies_in(tmp_path)))) == DATA


@given(
    st.lists(
        st.tuples(
            st.sampled_from(["release", "take", "relabel", "sync", "crash"]),
            st.sets(st.integers(0, COUNT - 1)) | st.just(set(range(COUNT))),
        ),
        max_size=8,
    )
)
def test_a_store_has_just_what_was_synced_whatever_happens_to_some_pieces(
    steps: list[tuple[str, set[int]]],
) -> None:
    node, held = maker(), set(range(COUNT))
    durable = held
    for step, indices in steps:
        chosen = [it for it in node.store.everything() if it.piece.index in indices]
        if step == "release":
            node.store.release(chosen)
            held = held - indices
        elif step == "take":
            for index in indices:
                assert node.store.take(*PARTS[index], A)
                durable = held = held | {index}
        elif step == "relabel":
            for one in chosen:
                node.store.relabel(one)
        elif step == "sync":
            node.disk.sync()
            durable = held
        else:
            node, held = Node(node.disk.after_crash()), durable
        assert contents(node.store) == {index: PARTS[index][1] for index in held}
        written = [it.piece.index for _, label in node.disk.labels(PIECES) for it in pieces_in(label)]
        assert sorted(written) == sorted(held)


def test_a_scrub_does_not_begin_before_the_last_has_ended(monkeypatch: pytest.MonkeyPatch) -> None:
    node, turns = maker(), list[Callable[[], None]]()
    monkeypatch.setattr("overfly.dtn.store._SCRUB_BYTES", 0)
    monkeypatch.setattr("overfly.dtn.store.call_next_turn", lambda _, turn: turns.append(turn))
    for _ in range(2):
        for _ in range(3):
            node.store.scrub()
        assert len(turns) == 1
        while turns:
            turns.pop()()


@pytest.mark.parametrize("wrong_reads", [3, 4])
def test_a_sound_piece_outlasts_a_device_that_repeats_wrong_bytes(
    monkeypatch: pytest.MonkeyPatch, wrong_reads: int
) -> None:
    node, wrong = Node(), [-1] * wrong_reads
    node.store.add(cut(OUTPUT, DATA, 1, 100, {"ortho": 1}, expires_s=9000))
    get = node.disk.get
    monkeypatch.setattr(node.disk, "get", lambda *place: get(*place)[:: wrong.pop() if wrong else 1])
    assert node.store.read_whole(OUTPUT) in (DATA, None)
    assert not wrong
    assert node.disk.holds_pieces()


def test_a_damaged_piece_does_not_count_as_held_after_a_restart_and_goes_with_its_job() -> None:
    node = maker()
    assert node.disk.corrupt(random.Random(1))
    node.store.scrub()
    store = Node(disk := node.disk.after_crash()).store
    assert len(store.everything()) == COUNT - 1 and store.unlisted_jobs() == [OUTPUT.job]
    store.release_job(OUTPUT.job_id)
    assert not disk.holds_pieces() and store.used_mb == 0


def test_a_small_piece_outlasts_wrong_bytes_in_the_kernels_cache(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The reads are wrong until the caches of the database and its log have been dropped."""
    with closing(SqliteDisk(tmp_path)) as disk:
        node, get = maker(disk), disk.get
        wrong = {(tmp_path / name).stat().st_ino for name in (DATABASE, WAL)}
        monkeypatch.setattr(os, "posix_fadvise", lambda file, *_: wrong.discard(os.fstat(file).st_ino))
        monkeypatch.setattr(disk, "get", lambda *place: get(*place)[:: -1 if wrong else 1])
        assert node.store.read_whole(OUTPUT) == DATA and node.did() == []
        lock = f":{(tmp_path / DATABASE).stat().st_ino} "
        assert lock in Path("/proc/locks").read_text(), "SQLite has lost its lock on the database"


def test_setting_a_piece_aside_does_not_write_its_row(monkeypatch: pytest.MonkeyPatch) -> None:
    """SQLite writes a row whole, so a new label would make the device's wrong bytes the true ones."""
    node = maker()
    get, written = node.disk.get, list[str]()
    monkeypatch.setattr(node.disk, "get", lambda *place: get(*place)[::-1])
    for name in ("put", "relabel", "move", "delete"):
        write = getattr(node.disk, name)
        monkeypatch.setattr(node.disk, name, lambda *it, write=write: written.append(it[0]) or write(*it))
    node.store.scrub()
    assert len(node.store.aside()) == COUNT and PIECES not in written
    node.store.release_job(OUTPUT.job_id)
    assert not list(node.disk.labels(CORRUPT))
