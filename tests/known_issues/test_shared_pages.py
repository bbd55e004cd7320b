"""The first bytes of a small piece share a page of the database with other rows."""

import random
from pathlib import Path

from overfly.model.jobs.plan import Output
from tests.dtn.test_custody import OUTPUT
from tests.dtn.wrong_reads import reading_wrongly, started
from tests.known_issues.marks import known_issue_with_control, promised
from tests.pieces import cut

DATA = random.Random(1).randbytes(40)


@known_issue_with_control("SQLite writes a page whole, as it has read it, and its pages have no checksums")
def test_a_new_piece_does_not_make_a_wrong_read_of_the_one_before_last(
    tmp_path: Path, is_triggered: bool
) -> None:
    with started(tmp_path) as node:
        node.store.add(cut(OUTPUT, DATA, 1, 100, {}, expires_s=9000))
    with reading_wrongly(tmp_path, DATA) as node:
        if is_triggered:
            node.store.add(cut(Output("other", "cap", 1), b"1", 1, 100, {}, expires_s=9000))
    with started(tmp_path) as node, promised():
        assert node.store.read_whole(OUTPUT) == DATA
