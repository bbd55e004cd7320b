"""The keys to an object store are read whatever editor wrote their file."""

from pathlib import Path

import pytest

from overfly.runtime.node.object_store import _keys_in


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "cp1252"])
def test_an_accent_in_a_comment_does_not_hide_the_keys(tmp_path: Path, encoding: str) -> None:
    text = "# clé\n[default]\naws_access_key_id=a\naws_secret_access_key=b\n"
    (tmp_path / "keys").write_text(text, encoding)
    assert _keys_in(str(tmp_path / "keys")) == ("a", "b", "")
