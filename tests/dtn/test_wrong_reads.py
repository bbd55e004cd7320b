"""A write does not make a wrong read of a small piece last."""

import random
from pathlib import Path

import pytest

from overfly.model.ports import RELABELLED
from tests.dtn.test_custody import OUTPUT
from tests.dtn.wrong_reads import reading_wrongly, started
from tests.pieces import cut

DATA = random.Random(1).randbytes(12_000)


@pytest.mark.parametrize("count", [1, 3])
def test_a_piece_that_is_relabelled_during_wrong_reads_keeps_its_bytes_and_its_new_label(
    tmp_path: Path, count: int
) -> None:
    with started(tmp_path) as node:
        node.store.add(cut(OUTPUT, DATA, count, 100, {}, expires_s=9000))
    with reading_wrongly(tmp_path, DATA[6000:6008]) as node:
        held = node.store.pieces(OUTPUT)[0]
        held.seen("another", 50)
        node.store.relabel(held)
    with started(tmp_path) as node:
        assert node.store.read_whole(OUTPUT) == DATA
        held = node.store.pieces(OUTPUT)[0]
        assert held.other_holder == "another"
        held.seen("a third", 60)
        node.store.relabel(held)
        assert not list(node.disk.labels(RELABELLED))
    with started(tmp_path) as node:
        assert node.store.pieces(OUTPUT)[0].other_holder == "a third"


def test_a_release_during_wrong_reads_spoils_no_other_piece_of_its_pack(tmp_path: Path) -> None:
    with started(tmp_path) as node:
        node.store.add(cut(OUTPUT, DATA, 3, 100, {}, expires_s=9000))
    with reading_wrongly(tmp_path, DATA[6000:6008]) as node:
        for index in (0, 2):
            node.store.release([node.store.pieces(OUTPUT)[index]])
    with started(tmp_path) as node:
        assert [node.store.read(held) for held in node.store.everything()] == [DATA[4000:8000]]
        node.store.release_job(OUTPUT.job_id)
        assert not list(node.disk.labels(RELABELLED))
