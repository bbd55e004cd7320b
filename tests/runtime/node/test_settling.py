"""A store's deletes reach a real disk by themselves, and share one commit."""

from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

from overfly.dtn.store import SETTLE_S, Store
from overfly.model.jobs.plan import Output
from overfly.model.ports import PIECES
from overfly.runtime.node.disk import SqliteDisk, holds
from overfly.simulation.machine import Machine
from overfly.simulation.timeline import Timeline
from tests.pieces import cut


def test_released_pieces_are_soon_gone_for_good_though_nothing_else_is_written(tmp_path: Path) -> None:
    timeline, ports = Timeline(), dict.fromkeys(("point", "cancel", "transmit", "tell"))
    with closing(SqliteDisk(tmp_path)) as disk:
        store = Store(Machine("s-000", disk, timeline, Mock(), **ports), lambda _: None)
        pieces = store.add(cut(Output("a", "cap", 1), bytes(20), 20, 200, {}, 9e4))
        disk.sync = Mock(wraps=disk.sync)
        for held in pieces:
            store.release([held])
        timeline.run_until(10 * SETTLE_S)
        assert disk.sync.call_count == 1
    assert not holds(tmp_path, PIECES)
