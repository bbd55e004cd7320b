"""Keeps the pieces that a station wrote too slowly, until they come again.

A piece must be durable soon after its last byte, so a station whose every write is slower would take nothing. It leaves
such a piece on its disk, and asks for it again. The bytes are then durable already as the last of them comes.
If they have gone bad meanwhile, the new ones are written in their place.

Until then the station does not hold the piece, and its sender keeps custody. So it lies in a bucket of its own, which a
starting node empties. The store syncs the moves between the two.
"""

from overfly.dtn.index import Held
from overfly.dtn.rations import Rations
from overfly.model import codec
from overfly.model.errors import Unreadable
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import PIECES, Host
from overfly.model.timeouts import PATIENCE_WALL_S

LATE = "late"
"""The bucket of these pieces."""
AWAITED_S = 900
"""How long pieces wait after the last of their output has come, or `PATIENCE_WALL_S` if that is longer."""


class LatePieces:
    def __init__(self, host: Host, rations: Rations) -> None:
        self._host, self._rations = host, rations
        self._pieces: dict[Output, dict[int, Held]] = {}
        self._until_s: dict[Output, float] = {}
        """When each output's pieces are given up. Each entry has one timer."""

    def clear(self) -> None:
        for key, _ in list(self._host.disk.labels(LATE)):
            self._host.disk.delete(LATE, key)

    def has(self, piece: Piece) -> bool:
        held = self._pieces.get(piece.output, {}).get(piece.index)
        return held is not None and held.piece == piece

    def jobs(self) -> list[str]:
        return [output.job for output, pieces in self._pieces.items() if pieces]

    def add(self, held: Held, *, is_from_orbit: bool) -> None:
        """Take over a piece from the store. One from orbit may need a later pass, so it waits until it expires."""
        piece = held.piece
        self._host.disk.move(PIECES, held.key, LATE, held.key, b"")
        self._pieces.setdefault(piece.output, {})[piece.index] = held
        self._keep_waiting(piece.output, piece.expires_s if is_from_orbit else 0)

    def read(self, piece: Piece) -> bytes | None:
        """Return the bytes of a waiting piece, unchecked, or None if the device gives an error."""
        try:
            return self._host.disk.get(LATE, self._pieces[piece.output][piece.index].key)
        except Unreadable:
            return None

    def hand_back(self, piece: Piece) -> Held:
        """Put a piece that has come again among those that a starting node holds."""
        held = self._pieces[piece.output].pop(piece.index)
        self._host.disk.move(LATE, held.key, PIECES, held.key, codec.encode(held))
        self._keep_waiting(piece.output)
        return held

    def discard(self, output: Output, index: int) -> None:
        if held := self._pieces.get(output, {}).pop(index, None):
            self._rations.remove(held.charge)
            self._host.disk.delete(LATE, held.key)

    def discard_job(self, job: JobId) -> None:
        for held in [held for own in self._pieces.values() for held in own.values() if held.ends_with(job)]:
            self.discard(held.piece.output, held.piece.index)

    def _keep_waiting(self, output: Output, at_least_s: float = 0) -> None:
        until_s = max(at_least_s, self._host.now() + max(AWAITED_S, PATIENCE_WALL_S * self._host.speed))
        if output not in self._until_s:
            self._host.at(until_s, lambda: self._give_up(output))
        self._until_s[output] = max(until_s, self._until_s.get(output, 0))

    def _give_up(self, output: Output) -> None:
        if self._host.now() < self._until_s[output]:
            return self._host.at(self._until_s[output], lambda: self._give_up(output))
        for index in list(self._pieces[output]):
            self.discard(output, index)
        del self._pieces[output], self._until_s[output]
