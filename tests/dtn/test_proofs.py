"""Any change to a piece or its label shows, and only a node with a warrant can sign an output."""

import pytest
from msgspec.structs import replace

from overfly.dtn.proofs import Maker, Warrantor, is_genuine, matches_digest
from overfly.model import codec
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece
from tests.pieces import KEYS, WARRANTOR, cut

OUTPUT = Output("a", "ortho", 2)
LABEL = Piece(OUTPUT, 0, 4, 100, {"cap": 1, "ortho": 2}, 0, 9000)
CHANGES = {
    "index": 2,
    "count": 2,
    "output_mb": 99.0,
    "lineage": {"cap": 2, "ortho": 2},
    "crc32c": 7,
    "expires_s": 1.0,
    "is_oversize": True,
    "is_product": True,
    "seal": b"x",
    "fragments": 2,
    "output_bytes": 1,
    "output": Output("a", "ortho", 1),
    "proof": None,
}


def signed_by(node: str, warranted: str, *outputs: Output, warrantor: Warrantor = WARRANTOR) -> Piece:
    maker = Maker(warrantor.keys_for(node), outputs, warrantor.warrant(warranted, outputs))
    return maker.cut(LABEL, b"12345678")[1][0]


@pytest.mark.parametrize("count", [1, 2, 3, 7, 64])
def test_each_piece_proves_itself_after_its_label_was_stored(count: int) -> None:
    for piece, data in cut(OUTPUT, bytes(range(200)), count, 100, {"ortho": 2}, 9000):
        piece = codec.decode(codec.encode(piece), Piece)
        assert is_genuine(piece, KEYS) and matches_digest(piece, data)
        assert not matches_digest(piece, data + b"!")


@pytest.mark.parametrize("field", Piece.__struct_fields__)
def test_every_field_of_a_label_is_signed(field: str) -> None:
    assert not is_genuine(replace(signed_by("x", "x", OUTPUT), **{field: CHANGES[field]}), KEYS)


def test_no_part_of_a_proof_can_be_changed() -> None:
    piece = signed_by("x", "x", Output("a", "cap", 1), OUTPUT, Output("a", "diff", 1))
    assert is_genuine(piece, KEYS)
    for field in piece.proof.__struct_fields__:
        true = getattr(piece.proof, field)
        for lie in (b"", true[:-1], true + true, bytes([true[0] ^ 1]) + true[1:]):
            assert not is_genuine(replace(piece, proof=replace(piece.proof, **{field: lie})), KEYS)


def test_a_warrant_serves_only_its_node_its_outputs_and_its_fleet() -> None:
    assert not is_genuine(signed_by("relay", "x", OUTPUT), KEYS)
    assert not is_genuine(signed_by("x", "x", OUTPUT, warrantor=Warrantor(b"another fleet", None)), KEYS)
    for other in (
        replace(OUTPUT, **change) for change in ({"job": "b"}, {"step": "c"}, {"attempt": 1}, {"era": 9})
    ):
        maker = Maker(WARRANTOR.keys_for("x"), (OUTPUT,), WARRANTOR.warrant("x", (other,)))
        assert not is_genuine(maker.cut(LABEL, b"1234")[0][0], KEYS)


def test_a_piece_outlasts_a_renewal_of_the_keys_and_a_makers_key_does_not() -> None:
    renewed = Warrantor(b"", b"a new signing key")
    assert is_genuine(signed_by("x", "x", OUTPUT), renewed.keys_for("y"))
    stolen = Maker(WARRANTOR.keys_for("x"), (OUTPUT,), renewed.warrant("x", (OUTPUT,)))
    assert not is_genuine(stolen.cut(LABEL, b"1234")[0][0], renewed.keys_for("y"))
