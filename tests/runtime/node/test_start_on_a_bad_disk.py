"""A node whose device gives errors while it starts."""

import errno
import os
import sys
from unittest.mock import MagicMock, Mock

import pytest

from overfly.model.inventory import Damaged
from overfly.runtime.node import ports


@pytest.mark.parametrize("error", [OSError(errno.EIO, "Input/output error"), Damaged("a row is missing")])
def test_a_node_that_cannot_open_its_disk_says_so_plainly(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str], error: Exception
) -> None:
    monkeypatch.setattr(ports, "MissionClock", Mock())
    monkeypatch.setattr(ports, "LinkFaults", Mock())
    monkeypatch.setattr(ports, "SqliteDisk", Mock(side_effect=error))
    monkeypatch.setattr(os, "_exit", sys.exit)
    with pytest.raises(SystemExit, match="1"):
        ports.ProcessHost(MagicMock(), "north", Mock())
    assert capsys.readouterr().err == f"north restarts, since it cannot open its disk: {error}.\n"
