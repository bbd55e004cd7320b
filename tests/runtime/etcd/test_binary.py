"""Finding etcd, with scripts in place of etcd, apt-get and dpkg."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from overfly.model.errors import OverflyError
from overfly.runtime.etcd.binary import find_etcd


@pytest.fixture
def programs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.delenv("OVERFLY_ETCD", raising=False)
    return tmp_path


def script(path: Path, body: str) -> Path:
    path.write_text(f"#!/bin/sh\nPATH=/usr/bin:/bin\n{body}\n")
    path.chmod(0o755)
    return path


def test_the_setting_comes_before_the_path(programs: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    on_path = script(programs / "etcd", "echo etcd Version: 3.5.16")
    assert find_etcd() == on_path
    monkeypatch.setenv("OVERFLY_ETCD", str(script(programs / "mine", "echo etcd Version: 3.4.23")))
    assert find_etcd() == programs / "mine"


@pytest.mark.parametrize(
    ("version", "why"),
    [
        ("3.5.0", "lose"),
        ("3.5.2", "lose"),
        ("3.3.25", "too old"),
        *((version, "not tested") for version in ("3.4.9", "3.5.9", "3.6.0", "4.0.0")),
    ],
)
def test_an_unsafe_version_is_refused_with_advice(programs: Path, version: str, why: str) -> None:
    script(programs / "etcd", f"echo etcd Version: {version}")
    with pytest.raises(OverflyError, match=f"{version}.*{why}.*apt-get install etcd-server"):
        find_etcd()


def test_the_package_is_unpacked_once_even_without_package_lists(programs: Path) -> None:
    packed = script(programs / "packed", "echo etcd Version: 3.4.23")
    script(
        programs / "apt-get",
        'case "$*" in *Lists*update) touch new;; *Lists*) mv new e.deb;; *) exit 100;; esac',
    )
    script(
        programs / "dpkg", f"mkdir -p $3/usr/bin; cp {packed} $3/usr/bin/etcd; echo $2 >> {programs}/unpacked"
    )
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(lambda _: find_etcd(), range(4))) == {programs / "cache/overfly/etcd"}
    assert (programs / "unpacked").read_text() == "e.deb\n"
