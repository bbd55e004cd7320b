import errno
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.runtime import durable


@pytest.mark.parametrize("damaged", ["status", "status.spare"])
def test_a_file_and_a_spare_that_differ_are_settled_on_a_full_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, damaged: str
) -> None:
    durable.write_with_spare(path := tmp_path / "status", b"right")
    (tmp_path / damaged).write_bytes(b"older and longer")
    monkeypatch.setattr(durable, "write_durably", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    assert durable.mend_from_spare(path)
    assert path.read_bytes() == b"right"
