"""`overfly reclaim` reads what stations have kept of a failed job's product."""

import json
import sqlite3
from contextlib import closing
from pathlib import Path

from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.dtn.index import Held
from overfly.model import codec
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece
from overfly.model.messaging.messages import EXPIRY_S
from overfly.model.ports import PIECES, UNCLAIMED
from overfly.runtime.node.database import DATABASE
from overfly.runtime.node.disk import LARGE_BYTES, SqliteDisk
from tests.pieces import cut

PRODUCT = b"a" * (LARGE_BYTES + 1) + b"b" * (LARGE_BYTES + 1)
FIRST, SECOND = cut(Output("a", "merge", 1), PRODUCT, 2, 200, {"merge": 1}, 9e4, is_product=True)


def station(folder: Path, *pieces: tuple[Piece, bytes]) -> str:
    disk = SqliteDisk(folder)
    for number, (piece, data) in enumerate(pieces):
        disk.put(UNCLAIMED, str(number), codec.encode(piece), data)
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
    later = cut(Output("a", "merge", 1, era=5), b"cd", 2, 200, {"merge": 1}, 9e4, is_product=True)
    one = station(tmp_path / "one", FIRST, SECOND, later[0])
    assert not reclaims(tmp_path / "out", one)
    assert reclaims(tmp_path / "out", one, station(tmp_path / "two", later[1]))
    assert (tmp_path / "out").read_bytes() == b"cd"


def test_a_product_is_reclaimed_only_with_word_of_which_job_of_its_key_made_it(tmp_path: Path) -> None:
    said = CliRunner().invoke(
        app,
        ["reclaim", "a", station(tmp_path / "one", FIRST, SECOND), "--out", str(tmp_path / "out"), "--json"],
    )
    assert "submitted" in said.output
    assert json.loads(said.output)["due_s"] == 9e4 - EXPIRY_S


def test_a_job_that_is_named_by_its_deadline_gets_its_own_product_or_none(tmp_path: Path) -> None:
    later = cut(Output("a", "merge", 1, era=5), b"cd", 2, 200, {"merge": 1}, 1e5, is_product=True)
    old, both = station(tmp_path / "old", FIRST, SECOND), station(tmp_path / "both", FIRST, SECOND, *later)
    assert not reclaims(tmp_path / "out", old, f"--due-s={1e5 - EXPIRY_S}")
    assert reclaims(tmp_path / "out", both, f"--due-s={9e4 - EXPIRY_S}")
    assert (tmp_path / "out").read_bytes() == PRODUCT


def test_pieces_from_before_and_after_a_restore_are_not_joined(tmp_path: Path) -> None:
    later = cut(Output("a", "merge", 1), b"cd", 2, 200, {"merge": 1}, 1e5, is_product=True)
    assert not reclaims(
        tmp_path / "out", station(tmp_path / "old", FIRST), station(tmp_path / "new", later[1])
    )


def test_a_bad_label_costs_only_its_own_piece(tmp_path: Path) -> None:
    one = station(tmp_path / "one", FIRST, SECOND, SECOND)
    with closing(SqliteDisk(Path(one))) as disk:
        disk.put(UNCLAIMED, "junk", b"\xc1", b"")
        disk.sync()
    with closing(sqlite3.connect(Path(one) / DATABASE)) as db, db:
        db.execute("UPDATE blobs SET checksum = checksum + 1 WHERE key = '1'")
    assert reclaims(tmp_path / "out", one) and (tmp_path / "out").read_bytes() == PRODUCT


def test_a_station_that_never_heard_of_the_failure_gives_the_product_while_its_disk_is_open(
    tmp_path: Path,
) -> None:
    spare = cut(Output("a", "cap", 2), b"raw", 1, 200, {"cap": 2}, 9e4)
    with closing(SqliteDisk(tmp_path / "one")) as disk:
        for number, (piece, data) in enumerate((FIRST, SECOND, *spare)):
            disk.put(PIECES, str(number), codec.encode(Held(str(number), piece, True, [])), data)
        disk.sync()
        disk.put(PIECES, "unsynced", b"", b"")
        assert reclaims(tmp_path / "out", str(tmp_path / "one"))
    assert (tmp_path / "out").read_bytes() == PRODUCT
