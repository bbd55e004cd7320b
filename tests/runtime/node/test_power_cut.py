"""What a power cut would leave, worked out from the system calls that a disk really makes.

A kill cannot show this, because the kernel still writes out what a killed process left in its cache.
"""

import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")

CALLS = "write,pwrite64,fsync,fdatasync,openat,mkdir,mkdirat,rename,renameat,renameat2,unlink,unlinkat"
REBUILT = ("disk.sqlite-shm", "commits")
"""A disk opens without these two."""
PREAMBLE = """
import os, pathlib, sys
from overfly.runtime.durable import write_durably
from overfly.runtime.node.disk import LARGE_BYTES, SqliteDisk
folder = pathlib.Path(sys.argv[1]) / "node"
def promise(): os.write(1, b"promise")
"""


def moments(root: Path, script: str, *options: str) -> Iterator[tuple[str, set[Path]]]:
    """Each step of the script, with the files and the names that are not durable as it begins."""
    trace = root.with_name("trace")
    command = [
        "strace",
        "-y",
        *options,
        "-o",
        trace,
        "-e",
        f"trace={CALLS}",
        sys.executable,
        "-c",
        PREAMBLE + script,
        root,
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    unsynced_bytes: set[Path] = set()
    unsynced_names: set[Path] = set()
    existing: set[Path] = set()
    for line in trace.read_text().splitlines():
        call, at_risk = line.partition("(")[0], unsynced_bytes | unsynced_names
        paths = [Path(path) for path in re.findall(f'[<"]({re.escape(str(root))}[^>"]*)', line)]
        if '"promise"' in line:
            yield "promise", at_risk
        if not paths or " = -1 " in line or (path := paths[0]).name in REBUILT:
            continue
        if "write" in call:
            yield f"write {path.name}", at_risk
            unsynced_bytes.add(path)
        elif "sync" in call:
            unsynced_bytes.discard(path)
            unsynced_names -= {name for name in unsynced_names if name.parent == path}
        elif "rename" in call:
            assert path not in unsynced_bytes, f"{path} is renamed before it is durable"
            unsynced_names = unsynced_names - {path} | {paths[1]}
            existing = existing - {path} | {paths[1]}
        elif "unlink" in call:
            yield f"unlink {path.parent.name}", at_risk
            for paths_so_far in (unsynced_bytes, unsynced_names, existing):
                paths_so_far.discard(path)
        elif ("mkdir" in call or "O_CREAT" in line) and path not in existing:
            unsynced_names.add(path)
            existing.add(path)


@pytest.fixture
def root(tmp_path: Path) -> Path:
    (tmp_path / "root").mkdir()
    return (tmp_path / "root").resolve()


@pytest.mark.parametrize("size", ["100", "LARGE_BYTES + 1"])
def test_all_is_durable_when_sync_returns(root: Path, size: str) -> None:
    script = f"""
disk = SqliteDisk(folder)
for key in "abc":
    disk.put("pieces", key, b"", bytes({size}))
    disk.sync()
    promise()
    disk.relabel("pieces", key, b"resting")
    disk.sync()
    promise()
"""
    assert [at_risk for step, at_risk in moments(root, script) if step == "promise"] == 6 * [set()]


def test_a_blobs_file_is_durable_before_its_row_is_written_and_stays_until_the_row_is_gone(
    root: Path,
) -> None:
    script = """
disk = SqliteDisk(folder)
for _ in range(2):
    disk.put("products", "a", b"", bytes(LARGE_BYTES + 1))
    disk.sync()
"""
    seen = list(moments(root, script))
    before_rows = [at_risk for step, at_risk in seen if step == "write disk.sqlite-wal"]
    assert before_rows and not any(path.parent.name == "blobs" for at_risk in before_rows for path in at_risk)
    assert [at_risk for step, at_risk in seen if step == "unlink blobs"] == [set()]


def test_a_staged_file_is_durable_before_its_row_is_written(root: Path) -> None:
    script = """
import asyncio
async def main():
    for key in "abc":
        disk.stage(bytes(LARGE_BYTES + 1), lambda: None).put("pieces", key, b"")
        disk.sync()
        promise()
disk = SqliteDisk(folder)
asyncio.run(main())
"""
    seen = list(moments(root, script, "--follow-forks"))
    assert sum(step.endswith(".new") for step, _ in seen) == 3
    before_rows = [at_risk for step, at_risk in seen if step == "write disk.sqlite-wal"]
    assert before_rows and not any(path.parent.name == "blobs" for at_risk in before_rows for path in at_risk)
    assert [at_risk for step, at_risk in seen if step == "promise"] == 3 * [set()]


def test_a_file_is_durable_under_its_name_when_write_durably_returns(root: Path) -> None:
    script = "write_durably(folder, b'state'); promise()"
    assert [at_risk for step, at_risk in moments(root, script) if step == "promise"] == [set()]


def killed_with_a_commit_that_is_not_synced(root: Path) -> None:
    script = """
disk = SqliteDisk(folder)
disk._db.execute("PRAGMA synchronous = OFF")
disk.put("products", "a", b"", b"the product")
disk.sync()
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", PREAMBLE + script, root], check=True)


def test_a_commit_that_was_not_synced_is_written_again_before_a_restarted_node_counts_on_it(
    root: Path,
) -> None:
    killed_with_a_commit_that_is_not_synced(root)
    seen = dict(moments(root, "disk = SqliteDisk(folder); promise(); os._exit(0)"))
    assert b"the product" in (root / "node" / "disk.sqlite").read_bytes()
    assert "write disk.sqlite" in seen and seen["promise"] == set()


def test_a_disk_does_not_open_while_its_log_cannot_be_synced(root: Path) -> None:
    killed_with_a_commit_that_is_not_synced(root)
    failing = ["strace", "-P", root / "node" / "disk.sqlite-wal", "-e", "inject=fsync,fdatasync:error=EIO"]
    script = """
disk = SqliteDisk(folder)
os.write(1, disk.get("products", "a"))
assert not (folder / "damaged").exists()
"""
    command = [sys.executable, "-c", PREAMBLE + script, str(root)]
    refused = subprocess.run([*map(str, failing), *command], capture_output=True, check=False)
    assert refused.stdout == b"" and b"disk I/O error" in refused.stderr
    assert subprocess.check_output(command) == b"the product"
