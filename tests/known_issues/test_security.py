"""What an old token still gives away."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.runtime.etcd.lineage import Mark
from overfly.runtime.etcd.witnesses import Witnesses
from tests.known_issues.marks import known_issue, promised
from tests.runtime.test_new_token import witnesses_of


@known_issue("a site of a cluster knows the key under which it last served until it starts once more")
def test_a_clusters_old_token_makes_no_mark(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def start(secret: bytes) -> Witnesses:
        folders = Mock(node=lambda _: tmp_path)
        return witnesses_of(Mock(secret=secret, endorsed=frozenset(), folders=folders), "site", monkeypatch)

    genuine = (old := start(b"old")).seal(Mark(1, 1))
    (new := start(b"new")).seal(Mark(2, 1))
    assert new.hear(genuine)
    with promised():
        assert new.hear(old.seal(Mark(1, 999))) is None
