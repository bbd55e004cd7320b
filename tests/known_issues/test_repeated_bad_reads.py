"""A store takes four equal reads of wrong bytes for proof that the piece itself is damaged."""

import pytest

from tests.dtn.test_custody import OUTPUT, Node
from tests.dtn.test_packs import DATA
from tests.known_issues.marks import known_issue_with_control, promised
from tests.pieces import cut


@known_issue_with_control("the piece is deleted as corrupt, and not set aside")
def test_a_sound_piece_outlasts_a_device_that_repeats_wrong_bytes(
    monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    node, wrong = Node(), [-1] * (4 if is_triggered else 3)
    node.store.add(cut(OUTPUT, DATA, 1, 100, {"ortho": 1}, expires_s=9000))
    get = node.disk.get
    monkeypatch.setattr(node.disk, "get", lambda *place: get(*place)[:: wrong.pop() if wrong else 1])
    assert node.store.read_whole(OUTPUT) in (DATA, None)
    assert not wrong
    with promised():
        assert node.disk.holds_pieces()
