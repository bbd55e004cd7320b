"""A fuzzer: members that have been taken over send changed copies of real messages, and no node may crash.

They also forge job data, with checksums and signatures of their own. No node may keep any of that.

Run more seeds with `python -m tests.swarm.liar FIRST COUNT`.
"""

import math
import random
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import patch

import google_crc32c
from msgspec import Struct
from msgspec.structs import replace

from overfly.dtn.agent import Agent
from overfly.dtn.proofs import Maker, Sums, matches_digest
from overfly.dtn.store import Store
from overfly.dtn.wire.bundles import Codec, WireError
from overfly.ground.network import messages as msg
from overfly.ground.station import StationCore
from overfly.model.fleets.fleet import GROUND
from overfly.model.messaging.bundles import Bundle, ControlBundle, DataBundle, Piece
from overfly.model.messaging.messages import Holding, decode_telemetry, encode
from tests.pieces import WARRANTOR
from tests.simulation.stage import Stage, chain, diamond

_SHAPES = ("five-sites", "ground", "dense", "ground-slow-lines")
_FLOATS = (math.nan, math.inf, -math.inf, -1e9, -1.0, 0.0, 1e-9, 1.0, 1e4, 1e9, 1e12, 1e300)
_INTEGERS = (-1, 0, 1, 2, 7, 10**6, 2**31 - 1, 2**62)


FORGERIES = ("checksum", "digest", "own key", "own warrant", "label")


def forged(bundle: DataBundle, how: str, liar: str) -> DataBundle:
    """Return a bundle whose piece is changed, and hidden as well as the node `liar` can hide that."""
    bundle = bundle.loaded()
    if how == "label":
        return replace(bundle, piece=replace(bundle.piece, output_mb=bundle.piece.output_mb / 2))
    sums, proof = Sums.of(data := bundle.data[:-8] + b"tampered"), bundle.piece.proof
    piece = replace(bundle.piece, crc32c=sums.crc32c)
    if how == "digest":
        piece = replace(piece, proof=replace(proof, digest=sums.digest))
    elif how != "checksum":
        # The liar has real warrants, but for other outputs.
        own = WARRANTOR.warrant(liar, (replace(piece.output, step="other"),))
        warrant = own if how == "own warrant" else proof.warrant
        [piece] = Maker(WARRANTOR.keys_for(liar), (piece.output,), warrant).proven([piece], [sums.digest])
    return replace(bundle, piece=piece, data=data)


@contextmanager
def keeping_only_what_was_made() -> Iterator[None]:
    """Fail if a node ever counts as keeping a piece that its maker has not signed.

    The maker is whoever signs an output first. If that is the liar, it may sign other versions too.
    """
    made, proven, holdings = {}, Maker.proven, Store.holdings

    def note(maker: Maker, pieces: list[Piece], digests: list[bytes]) -> list[Piece]:
        signed = proven(maker, pieces, digests)
        for piece in signed:
            versions = made.setdefault((piece.output, piece.index), [])
            if not versions or versions[0].proof.maker_key == piece.proof.maker_key:
                versions.append(piece)
        return signed

    def check(store: Store, job: str) -> tuple[Holding, ...]:
        for held in (held for held in store.of_job(job) if held.resting):
            assert held.piece in made.get((held.piece.output, held.piece.index), ()), (
                "a changed label is kept"
            )
            assert matches_digest(held.piece, store.read_unchecked(held)), "changed bytes are kept"
        return holdings(store, job)

    with patch.object(Maker, "proven", note), patch.object(Store, "holdings", check):
        yield


class Liar:
    def __init__(self, seed: int, stage: Stage) -> None:
        self._chance, self._stage = random.Random(seed), stage
        self._boldness = self._chance.choice((1, 3, 10))
        names = self._chance.sample(stage.world.fleet.names, 3)
        self._words = ("", "nobody", GROUND, "a", "b", "cap", "mask", "ortho", "join", "out", *names)

    def changed(self, value: Any) -> Any:
        """Return `value` with one of its parts changed, to another of the same type."""
        choose = self._chance.choice
        match value:
            case Struct():
                fields = [
                    name for name in value.__struct_fields__ if getattr(value, name) not in (None, (), {})
                ]
                name = choose(
                    fields + 3 * [f for f in fields if isinstance(getattr(value, f), Struct | tuple)]
                )
                return replace(value, **{name: self.changed(getattr(value, name))})
            case tuple() | list() if value:
                i = self._chance.randrange(len(value))
                return choose(
                    [
                        value[:i],
                        value + value[i:],
                        *6 * [(*value[:i], self.changed(value[i]), *value[i + 1 :])],
                    ]
                )
            case dict() if value:
                key = choose(list(value))
                return choose(
                    [{}, {choose(self._words): value[key]}, value | {key: self.changed(value[key])}]
                )
            case bool():
                return not value
            case int():
                return choose(_INTEGERS)
            case float():
                return choose((*_FLOATS, value + 900, value - 900))
            case str():
                return choose(self._words)
            case bytes():
                return choose((b"", value[: len(value) // 2], self._chance.randbytes(40)))
        return value

    def lies(self, often: float) -> bool:
        return self._stage.now_s < 2 * 3600 and self._chance.random() < often * self._boldness

    def bundle(self, bundle: Bundle, sender: str, receiver: str) -> Bundle | None:
        """Return a changed bundle as it comes out of the receiver's radio, if it does."""
        if isinstance(bundle, DataBundle) and self._chance.random() < 0.3:
            bundle = forged(bundle, self._chance.choice(FORGERIES), sender)
        elif isinstance(bundle, DataBundle):
            bundle = self.changed(bundle.loaded())
            if self._chance.random() < 0.9:
                bundle = replace(bundle, piece=replace(bundle.piece, crc32c=google_crc32c.value(bundle.data)))
        elif isinstance(bundle, ControlBundle):
            # A simulation has no signatures, by which a body that is changed or misdirected is found out.
            bundle = replace(self.changed(bundle), body=bundle.body, destination=bundle.destination)
        fleet = self._stage.world.fleet
        with suppress(WireError, ValueError, OverflowError):
            return Codec(fleet, receiver).decode(
                Codec(fleet, sender).encode(bundle, receiver, self._stage.now_s)
            )
        return None


def play(seed: int, folder: Path) -> None:
    """Play two jobs among liars, with a fault that calls for a repair. Raise if any node meets an exception."""
    jobs = chain("a"), diamond("b")
    stage = Stage(folder, *jobs, shape=_SHAPES[seed % len(_SHAPES)], gap_s=600)
    liar, hear, receive = Liar(seed, stage), StationCore.hear, Agent.receive

    def hear_a_lie_too(core: StationCore, sender: str, encoded: bytes) -> None:
        message = msg.decode(encoded)
        if isinstance(message, msg.Downlinked) and liar.lies(0.3):
            hear(
                core, sender, msg.encode(msg.Downlinked(encode(liar.changed(decode_telemetry(message.body)))))
            )
        elif sender not in core.fleet.sites and not isinstance(message, msg.Downlinked) and liar.lies(0.1):
            hear(core, sender, msg.encode(liar.changed(message)))
        hear(core, sender, encoded)

    def receive_a_lie_too(core: Agent, peer: str, bundle: Bundle) -> None:
        often = (
            0.1 if isinstance(bundle, DataBundle) else 0.03
        )  # Copies of control bundles are copied in turn.
        if liar.lies(often) and (lie := liar.bundle(bundle, peer, core.host.name)):
            receive(core, peer, lie)
        receive(core, peer, bundle)

    with (
        patch.object(StationCore, "hear", hear_a_lie_too),
        patch.object(Agent, "receive", receive_a_lie_too),
        keeping_only_what_was_made(),
    ):
        maker = stage.until("captured")["node"]
        stage.world.timeline.run_until(stage.now_s + 30 * (seed % 7))
        stage.strike("reboot", maker, for_s=600)
        stage.world.timeline.run_until(3 * 3600)
        stage.strike("reboot", stage.leader(), for_s=600)
        stage.world.timeline.run_until(4 * 3600)
        stage.ask(stage.leader(), "submit", "c", chain("c"))
    errors = stage.all("failure", kind="internal_error")
    assert not errors, errors[0]["detail"]


if __name__ == "__main__":
    for number in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        with TemporaryDirectory() as place:
            print(number, flush=True)
            play(number, Path(place))
