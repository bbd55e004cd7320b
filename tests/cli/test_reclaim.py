"""`overfly reclaim` reads what stations have kept of a failed job's product."""

from pathlib import Path

import pytest
from msgspec import msgpack
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.dtn.store import cut
from overfly.model.bundles import Piece
from overfly.model.plan import REVISIONS_PER_JOB, Output
from overfly.model.ports import UNCLAIMED
from overfly.runtime.node.disk import LARGE_BYTES, SqliteDisk

PRODUCT = b"a" * (LARGE_BYTES + 1) + b"b" * (LARGE_BYTES + 1)
FIRST, SECOND = cut(Output("a", "merge", 1), PRODUCT, 2, 200, {"merge": 1}, 9e4, is_product=True)


def station(folder: Path, *pieces: tuple[Piece, bytes]) -> str:
    disk = SqliteDisk(folder)
    for number, (piece, data) in enumerate(pieces):
        disk.put(UNCLAIMED, str(number), msgpack.encode(piece), data)
    disk.sync()
    disk.close()
    return str(folder)


def reclaims(out: Path, *folders: str) -> bool:
    return CliRunner().invoke(app, ["reclaim", "a", *folders, "--out", str(out)]).exit_code == 0


def test_a_product_is_put_together_from_intact_pieces_of_one_attempt(tmp_path: Path) -> None:
    later = cut(Output("a", "merge", 2), b"cd", 2, 200, {"merge": 2}, 9e4, is_product=True)[1]
    one = station(tmp_path / "one", FIRST, (SECOND[0], b"wrong"), later)
    assert not reclaims(tmp_path / "out", one) and not (tmp_path / "out").exists()
    assert reclaims(tmp_path / "out", one, station(tmp_path / "two", SECOND))
    assert (tmp_path / "out").read_bytes() == PRODUCT


def test_no_file_is_written_over(tmp_path: Path) -> None:
    (tmp_path / "out").write_text("mine")
    assert not reclaims(tmp_path / "out", station(tmp_path / "one", FIRST, SECOND))
    assert (tmp_path / "out").read_text() == "mine"


def test_the_product_of_a_forgotten_job_does_not_stand_in_for_that_of_a_later_one_with_its_key(
    tmp_path: Path,
) -> None:
    attempt = 1 + 5 * REVISIONS_PER_JOB
    later = cut(Output("a", "merge", attempt), b"cd", 2, 200, {"merge": attempt}, 9e4, is_product=True)
    one = station(tmp_path / "one", FIRST, SECOND, later[0])
    assert not reclaims(tmp_path / "out", one)
    assert reclaims(tmp_path / "out", one, station(tmp_path / "two", later[1]))
    assert (tmp_path / "out").read_bytes() == b"cd"


@pytest.mark.xfail(reason="a station's folder does not say that a key has been used again", strict=True)
def test_a_product_is_reclaimed_only_with_word_of_which_job_of_its_key_made_it(tmp_path: Path) -> None:
    said = CliRunner().invoke(
        app,
        ["reclaim", "a", station(tmp_path / "one", FIRST, SECOND), "--out", str(tmp_path / "out"), "--json"],
    )
    assert "submitted" in said.output
