"""Pieces that are written beside the loop. The test says when each write ends."""

from collections.abc import Callable

from msgspec.structs import replace

from overfly.dtn.staging import StagedPiece
from overfly.model.messaging.bundles import DataBundle, SourceRoute
from tests.dtn.samples import A, B, C
from tests.dtn.test_custody import OUTPUT, SOURCE_ROUTE, TO_B, Node
from tests.pieces import cut
from tests.swarm.staging import StagedInMemory

PIECES = cut(OUTPUT, bytes(range(40)), 40, 100, {"ortho": 1}, expires_s=9000)
CONFIRMED = f"confirmed to {A}"


class StagingNode(Node):
    speed = 1.0

    def __init__(self, quick_pieces: int = 7) -> None:
        """So many pieces have opened its window."""
        super().__init__()
        self.writes: list[StagedInMemory] = []
        self.timers: list[Callable[[], None]] = []
        self.disk.stage, self._pieces, sync = self._stage, iter(PIECES), self.disk.sync
        self.disk.sync = lambda: self._transcript.append("sync") or sync()
        for _ in range(quick_pieces):
            self.comes().end()
        self.did()

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        self.timers.append(callback)

    def comes(self, route: SourceRoute = SOURCE_ROUTE, data: bytes | None = None) -> StagedInMemory:
        piece, true_data = next(self._pieces)
        self.store.staging.add(data or true_data, DataBundle(piece, route, b"", piece.index), self._take)
        return self.writes[-1]

    def _stage(self, data: bytes, on_done: Callable[[], None]) -> StagedInMemory:
        self.writes.append(StagedInMemory(self.disk, data, on_done))
        return self.writes[-1]

    def _take(self, pieces: list[tuple[DataBundle, StagedPiece]]) -> None:
        self.custody.receive_staged((A, *piece) for piece in pieces)


def test_pieces_share_a_sync_and_nothing_is_said_before_it() -> None:
    b = StagingNode()
    writes = [b.comes() for _ in range(3)]
    for write in writes[:0:-1]:
        write.end()
    assert b.did() == [] and len(b.store.pieces(OUTPUT)) == 7
    writes[0].end()
    assert b.did() == ["sync", *3 * ["stored"], *3 * [CONFIRMED], *3 * [f"sent to {C}"]]
    assert all(write.is_discarded for write in writes)


def test_a_piece_does_not_wait_long_for_a_slow_one_behind_it() -> None:
    b = StagingNode()
    first, _ = b.comes(), b.comes()
    first.end()
    b.timers.pop()()
    assert b.did() == ["sync", "stored", CONFIRMED, f"sent to {C}"]


def test_changed_bytes_are_refused_and_their_neighbours_are_stored() -> None:
    b = StagingNode()
    b.comes(), b.comes(data=b"?"), b.comes()
    b.store.staging.finish()
    assert b.did()[:6] == ["sync", "stored", "stored", CONFIRMED, f"refused {A}", CONFIRMED]


def test_the_deadline_counts_from_the_last_byte() -> None:
    b = StagingNode()
    b.comes()
    b.now_s += 6
    b.comes()
    b.now_s += 6
    b.store.staging.finish()
    assert b.did() == ["sync", "stored", "sync", "failure", f"refused {A}", CONFIRMED, f"sent to {C}"]
    assert sorted(b.store.pieces(OUTPUT))[-2:] == [6, 8]


def test_a_slow_disk_is_given_one_piece_at_a_time() -> None:
    b = StagingNode(quick_pieces=0)
    first, second = b.comes(), b.comes()
    assert first.is_done and not second.is_done
    b.now_s += 4
    second.end()
    assert b.comes().is_done and len(b.store.pieces(OUTPUT)) == 3


def test_spares_are_stored_one_by_one_so_that_each_counts_against_the_next() -> None:
    b = StagingNode()
    for _ in range(2):
        b.comes(replace(SOURCE_ROUTE, destination=B, route=(TO_B,), detours=1, spare=True))
    b.store.staging.finish()
    assert b.did() == 2 * ["sync", "stored", CONFIRMED, "rests here"]
