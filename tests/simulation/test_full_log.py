"""What a node's event log says if its disk fills up."""

import errno
from pathlib import Path

import pytest

from overfly.dtn.store import Store
from overfly.model.events.data import Kept
from tests.simulation.stage import Stage, chain


def test_a_start_is_not_logged_without_the_pieces_that_it_found(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def find_no_room(*_: object) -> None:
        raise OSError(errno.ENOSPC, "No space left on device")

    stage = Stage(tmp_path, chain())
    node = stage.until("stored")["node"]
    stage.strike("reboot", node, for_s=30)
    stage.run(10)
    monkeypatch.setattr(Store, "_log_runs", lambda store, event, *_, **__: event is Kept and find_no_room())
    with pytest.raises(OSError, match="No space"):
        stage.run(120)
    assert len(stage.all("started", node=node)) == 1 or stage.all("kept", node=node)
